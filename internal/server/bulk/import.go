package bulk

import (
	"bytes"
	"errors"
	"net/http"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/gateway"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

// MaxImportBytes limits one request. It holds a row of table.MaxRowBytes with every byte escaped.
const MaxImportBytes = 16 << 20

// ImportResult counts the rows of one request. After a Refusal, none was written.
type ImportResult struct {
	InsertedCount  int      `json:"insertedCount"`
	ReplacedCount  int      `json:"replacedCount"`
	UnchangedCount int      `json:"unchangedCount"`
	Refusal        *Refusal `json:"refusal,omitempty"`
}

// Refusal is the first row of a request that cannot be written.
type Refusal struct {
	RowIndex int    `json:"rowIndex"`
	Message  string `json:"message"`
}

// errNoCommit ends a transaction that is a dry run, was refused or has no writes.
var errNoCommit = errors.New("nothing to commit")

func (s *Service) serveImport(writer http.ResponseWriter, request *http.Request) error {
	body, err := gateway.ReadBody(writer, request, MaxImportBytes)
	if err != nil {
		return err
	}
	parameters := request.URL.Query()
	var result ImportResult
	_, err = s.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		current, err := s.Catalog.GetSchema(at)
		if err != nil {
			return nil, err
		}
		batch := importBatch{allowsReplace: parameters.Get("replace") == "true"}
		if batch.table, err = findTable(current, parameters.Get("table")); err != nil {
			return nil, err
		}
		batch.session = table.Open(&function.Call{Snapshot: snapshot, WallClock: time.Now()}, function.Mutation)
		if rowIndex, err := batch.writeRows(body); err != nil {
			batch.result = ImportResult{Refusal: &Refusal{RowIndex: rowIndex, Message: function.GetMessage(err)}}
		}
		outcome, err := batch.session.Finish(nil, nil)
		if result = batch.result; err == nil && (result.Refusal != nil || len(outcome.Writes) == 0 || parameters.Get("dryRun") == "true") {
			err = errNoCommit
		}
		return outcome.Writes, err
	})
	if err != nil && !errors.Is(err, errNoCommit) {
		return err
	}
	gateway.WriteJSON(writer, result)
	return nil
}

type importBatch struct {
	session       *table.Session
	table         *schema.Table
	allowsReplace bool
	result        ImportResult
}

func (b *importBatch) writeRows(body []byte) (failedIndex int, err error) {
	var rows [][]value.Value
	for line := range bytes.Lines(body) {
		fields, err := b.table.ParseFields(line)
		if err == nil {
			err = b.table.CheckFields(fields) // also requires a generated key, which makes a retry safe
		}
		if err == nil {
			err = b.session.AddPrefetch(b.table, b.table.GetPrimaryKey(fields))
		}
		if err != nil {
			return len(rows), err
		}
		rows = append(rows, fields)
	}
	if err := b.session.Prefetch(); err != nil {
		return 0, err
	}
	for rowIndex, fields := range rows {
		if err := b.writeRow(fields); err != nil {
			return rowIndex, err
		}
	}
	return 0, nil
}

func (b *importBatch) writeRow(fields []value.Value) error {
	existing, err := b.session.Get(b.table, b.table.GetPrimaryKey(fields))
	switch {
	case err != nil:
		return err
	case existing == nil:
		b.result.InsertedCount++
	case bytes.Equal(existing, value.AppendRow(nil, fields)):
		b.result.UnchangedCount++
		return nil
	case b.allowsReplace:
		b.result.ReplacedCount++
	default:
		return errors.New("the table has a different row with this primary key; pass --replace to overwrite such rows")
	}
	return b.session.Put(b.table, fields)
}
