package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

// MaxImportBytes limits one request. It holds a row of table.MaxRowBytes with every byte escaped.
const MaxImportBytes = 16 << 20

// Mode says what happens to a stored row that has the primary key of an imported row.
type Mode string

// The modes. A row omits a field if it has no such member, and ImportRequest.Columns lacks it.
const (
	// Add refuses a row that differs from the stored one.
	Add Mode = ""
	// Merge keeps the stored value of each omitted field.
	Merge Mode = "merge"
	// Replace overwrites the stored row, unless that has a value in an omitted field.
	Replace Mode = "replace"
	// Erase overwrites the stored row.
	Erase Mode = "erase"
)

// ImportRequest is the first line of a request. Each other line is a row.
type ImportRequest struct {
	Run      Run       `json:"run"`
	Part     BatchPart `json:"part"`
	Mode     Mode      `json:"mode,omitzero"`
	IsDryRun bool      `json:"isDryRun,omitzero"`
	// AcceptsExpired writes a row whose lifetime has ended, which removes a stored row with its key.
	AcceptsExpired bool `json:"acceptsExpired,omitzero"`
	// Columns are the fields of a CSV file. A row that lacks one of them clears it.
	Columns []string `json:"columns,omitempty"`
}

// ImportResult counts the rows of one request. If it has Refusals, none was written.
type ImportResult struct {
	InsertedCount  int `json:"insertedCount"`
	UpdatedCount   int `json:"updatedCount"`
	UnchangedCount int `json:"unchangedCount"`
	// ExpiredCount is the number of the inserted and updated rows whose lifetime has ended.
	ExpiredCount int `json:"expiredCount,omitzero"`
	// SkippedCount is the number of rows that an earlier command of the run has written.
	SkippedCount int `json:"skippedCount"`
	// ChangedCount is the number of those that are deleted or differ from the file. Only a dry run counts them.
	ChangedCount int `json:"changedCount"`
	// RequiredEpoch, if not 0, means that nothing was written, and that the request needs it as its Run.Epoch.
	RequiredEpoch uint64    `json:"requiredEpoch,omitzero"`
	Refusals      []Refusal `json:"refusals,omitempty"`
	// MergedKeys lets the client find duplicates between requests. Only a dry run has them.
	MergedKeys []MergedKey `json:"mergedKeys,omitempty"`
}

// MergedKey is an exclusive key of a unique index that a row has only together with its stored values.
type MergedKey struct {
	RowIndex  int    `json:"rowIndex"`
	IndexName string `json:"indexName"`
	Suffix    []byte `json:"suffix"` // follows the prefix of the index
}

// Refusal is a row that cannot be written.
type Refusal struct {
	RowIndex int    `json:"rowIndex"`
	Message  string `json:"message"`
}

// IsClearedBy reports whether field is a null that stands for no value, as in the exports of other
// databases.
func IsClearedBy(column *schema.Column, field value.Value) bool {
	return field.Kind == value.Null && column.IsOptional && !column.Kinds.Has(value.Null)
}

// errNoCommit ends a transaction that is a dry run, was refused or has nothing left to do.
var errNoCommit = errors.New("nothing to commit")

func (s *Service) serveImport(request admin.Request) (any, error) {
	var parameters ImportRequest
	firstLine, lines, _ := bytes.Cut(request.Body, []byte("\n"))
	if err := decodeRequest(firstLine, &parameters); err != nil {
		return nil, err
	}
	if !slices.Contains([]Mode{Add, Merge, Replace, Erase}, parameters.Mode) {
		return nil, function.NewError(errorcode.InvalidRequest, "unknown import mode %.100q", parameters.Mode)
	}
	s.foldBacklog(parameters.Run.Table)
	defer s.Transactor.Throttle.Acquire()()
	result, err := mutation.NewCall(s.Transactor, func(snapshot function.Snapshot, at kv.Stamp) (ImportResult, []kv.Pair, error) {
		return s.importRows(&parameters, slices.Collect(bytes.Lines(lines)), snapshot, at)
	}).Commit(storageTimeout)
	if err != nil && !errors.Is(err, errNoCommit) {
		return nil, err
	}
	return result, nil
}

// importRows returns the writes of the rows that the run has not committed, and of the record that they have.
func (s *Service) importRows(parameters *ImportRequest, lines [][]byte, snapshot function.Snapshot, at kv.Stamp) (ImportResult, []kv.Pair, error) {
	run, part := &parameters.Run, parameters.Part
	runKey, target, err := s.locateRun(run, at)
	if err != nil {
		return ImportResult{}, nil, err
	}
	batchKey := run.getBatchKey(runKey, part)
	stored, runErr := loadRecord[Run](snapshot, runKey)
	record, err := loadRecord[batchRecord](snapshot, batchKey)
	epoch, epochErr := loadRecord[uint64](snapshot, getEpochKey(target))
	switch err = cmp.Or(runErr, epochErr, err); {
	case err != nil:
		return ImportResult{}, nil, err
	case run.StartTimestamp == 0 && !parameters.IsDryRun:
		return ImportResult{}, nil, function.NewError(errorcode.InvalidRequest, "a request that writes needs a run from %s", StartPath)
	case run.StartTimestamp != 0 && (run.StartTimestamp != stored.StartTimestamp || run.IsFinished != stored.IsFinished), run.IsFinished && !parameters.IsDryRun:
		return ImportResult{}, nil, function.NewError(errorcode.RequestExpired, "another command has finished or restarted the import of this file")
	case record.RowCount > 0 && record.RequestID == part.RequestID:
		return record.Result, nil, errNoCommit
	case run.Epoch != epoch && !parameters.IsDryRun:
		return ImportResult{RequiredEpoch: epoch}, nil, errNoCommit
	}
	skippedCount := min(max(record.RowCount-part.RowOffset, 0), len(lines))
	if run.IsFinished {
		skippedCount = len(lines)
	}
	snapshot = &uncachedSnapshot{Snapshot: snapshot, store: s.Store, at: at, isDryRun: parameters.IsDryRun}
	result, writes, err := applyRows(parameters, target, snapshot, at.Timestamp, lines, skippedCount)
	if err == nil && parameters.IsDryRun && skippedCount > 0 {
		var skipped ImportResult
		skipped, _, err = applyRows(parameters, target, snapshot, at.Timestamp, lines[:skippedCount], 0)
		result.ChangedCount = skippedCount - skipped.UnchangedCount
	}
	if err != nil || len(result.Refusals) > 0 || skippedCount == len(lines) || parameters.IsDryRun {
		return result, nil, cmp.Or(err, errNoCommit)
	}
	encoded, err := json.Marshal(batchRecord{RowCount: part.RowOffset + len(lines), RequestID: part.RequestID, Result: result})
	return result, slices.Insert(writes, 0, kv.Pair{Key: batchKey, Value: encoded}), err
}

// applyRows returns the writes of the lines after the first skippedCount. Rows that have expired by timestamp need AcceptsExpired.
func applyRows(parameters *ImportRequest, target *schema.Table, snapshot function.Snapshot, timestamp kv.Timestamp, lines [][]byte, skippedCount int) (ImportResult, []kv.Pair, error) {
	batch, err := openBatch(parameters, target, snapshot, timestamp)
	if err != nil {
		return ImportResult{}, nil, err
	}
	batch.result.SkippedCount = skippedCount
	limitErr := batch.writeRows(lines[skippedCount:])
	outcome, err := batch.session.Finish(nil, nil)
	return batch.result, outcome.Writes, cmp.Or(err, limitErr)
}

// importBatch is one attempt of a request's transaction.
type importBatch struct {
	call       function.Call
	session    *table.Session
	table      *schema.Table
	parameters *ImportRequest
	timestamp  kv.Timestamp // of the snapshot
	isListed   []bool       // by column id: ImportRequest.Columns has it
	result     ImportResult
}

func openBatch(parameters *ImportRequest, target *schema.Table, snapshot function.Snapshot, timestamp kv.Timestamp) (*importBatch, error) {
	if target.LacksGoCode() {
		return nil, function.NewError(errorcode.InvalidRequest,
			"only a server with the current Go app can check the rows of table %q; use another server", target.Name)
	}
	b := &importBatch{
		call: function.Call{Snapshot: snapshot, WallClock: time.Now()}, table: target, parameters: parameters, timestamp: timestamp,
		isListed: make([]bool, len(target.Columns)),
	}
	for _, name := range parameters.Columns {
		if column := target.FindColumn(name); column != nil {
			b.isListed[column.ID] = true
		}
	}
	b.session = table.Open(&b.call, function.Mutation)
	return b, nil
}

// writeRows records a Refusal for each row that cannot be written. It returns an error only if the
// rows together exceed a limit of a transaction, so that the client can split them.
func (b *importBatch) writeRows(lines [][]byte) error {
	var rows [][]value.Value // nil for a refused row
	for _, line := range lines {
		fields, err := b.table.ParseFields(line)
		if err == nil {
			err = b.queueKey(fields)
		}
		if err != nil {
			b.refuse(len(rows), err)
			fields = nil
		}
		rows = append(rows, fields)
	}
	_ = b.session.Prefetch() // a failure voids the session
	for rowIndex, fields := range rows {
		if fields == nil || b.session.Err() != nil {
			continue
		}
		err := b.writeRow(b.session, rowIndex, fields, &b.result)
		if err != nil && function.ToError(err).Code == errorcode.LimitExceeded {
			alone := table.Open(&b.call, function.Mutation)
			aloneErr := b.writeRow(alone, rowIndex, fields, &ImportResult{})
			if _, voidErr := alone.Finish(nil, nil); voidErr != nil {
				return voidErr
			} else if aloneErr == nil || function.ToError(aloneErr).Code != errorcode.LimitExceeded {
				return err
			}
			err = aloneErr
		}
		if err != nil {
			b.refuse(rowIndex, err)
		}
	}
	return nil
}

func (b *importBatch) refuse(rowIndex int, cause error) {
	message := function.GetMessage(cause)
	if failure, ok := errors.AsType[*function.Error](cause); ok && failure.Detail != "" {
		message = failure.Detail // without redaction, since only the admin imports
	}
	b.result.Refusals = append(b.result.Refusals, Refusal{RowIndex: b.result.SkippedCount + rowIndex, Message: message})
}

// queueKey requires the whole primary key, even a generated one.
func (b *importBatch) queueKey(fields []value.Value) error {
	for _, column := range b.table.Primary.Columns {
		if err := column.Check(&fields[column.ID]); err != nil {
			return err
		}
	}
	return cmp.Or(b.session.AddPrefetch(b.table, b.table.GetPrimaryKey(fields)), b.session.AddEntryPrefetch(b.table, fields))
}

func (b *importBatch) writeRow(session *table.Session, rowIndex int, given []value.Value, counts *ImportResult) error {
	existing, err := session.Get(b.table, b.table.GetPrimaryKey(given))
	if err != nil {
		return err
	}
	fields := make([]value.Value, len(given))
	if existing != nil {
		if err := existing.Decode(fields); err != nil {
			return session.AbortCorrupt(err)
		}
	}
	var erasedNames []string
	for id, field := range given {
		column := &b.table.Columns[id]
		if isOmitted := field.Kind == value.Absent && !b.isListed[id]; isOmitted && b.parameters.Mode == Merge {
			continue
		} else if isOmitted && b.parameters.Mode == Replace && fields[id].Kind != value.Absent {
			erasedNames = append(erasedNames, column.Name)
		}
		if fields[id] = field; IsClearedBy(column, field) {
			fields[id] = value.Value{}
		}
	}
	switch {
	case existing == nil:
		counts.InsertedCount++
	case bytes.Equal(existing, value.AppendRow(nil, fields)):
		counts.UnchangedCount++
		return nil
	case b.parameters.Mode == Add:
		return errors.New("the table has a different row with this primary key; pass --merge or --replace to change such rows")
	case erasedNames != nil:
		return fmt.Errorf("the stored row has values that this row omits (%s); pass --merge to keep them, or add --erase-omitted",
			strings.Join(erasedNames, ", "))
	default:
		counts.UpdatedCount++
	}
	if expiry := b.table.ComputeExpiry(fields); expiry != 0 && expiry <= b.timestamp {
		if !b.parameters.AcceptsExpired {
			return fmt.Errorf("the row has expired, so the table would not have it: its lifetime is %v, which counts milliseconds since 1970; "+
				"correct that field, or pass --accept expired", b.table.Lifetime)
		}
		counts.ExpiredCount++
	}
	if err := session.Put(b.table, fields); err != nil {
		return err
	}
	if b.parameters.IsDryRun && b.parameters.Mode == Merge && existing != nil {
		counts.addMergedKeys(b.table, counts.SkippedCount+rowIndex, given, fields)
	}
	return nil
}

func (r *ImportResult) addMergedKeys(target *schema.Table, rowIndex int, given, merged []value.Value) {
	var knownIndexes []*schema.Index
	for index := range target.ListExclusiveKeys(given) {
		knownIndexes = append(knownIndexes, index)
	}
	for index, key := range target.ListExclusiveKeys(merged) {
		if !slices.Contains(knownIndexes, index) {
			r.MergedKeys = append(r.MergedKeys, MergedKey{rowIndex, index.Name, key[len(index.Prefix):]})
		}
	}
}
