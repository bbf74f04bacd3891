package catalog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// A release whose schema may not fit the existing rows takes three catalog versions. The old code
// serves during the first two.
//
//  1. Proposed. Mutations maintain the new indexes, and one that writes a row which the target
//     refuses also writes the violation key. A series of ordinary transactions checks and indexes
//     the existing rows; each conflicts with a concurrent write to its rows.
//  2. Enforced. Such a mutation now fails. No write under step 1 can commit any more, so one read of
//     the violation key decides.
//  3. Active, or abandoned if a violation was found.
//
// Step 2 is short, so a schema that the running code violates costs the deploy, not the writers.

const (
	backfillRowCount = 2000
	backfillBytes    = 4 << 20
	// takeoverDelay is how long the progress stands still before another server continues it. Two
	// servers that both continue only conflict.
	takeoverDelay = 3 * time.Second
)

// Progress is how far a schema change has checked and indexed the existing rows.
type Progress struct {
	Table       string `json:"table"`
	TableNumber int    `json:"tableNumber"` // of Table, from 1
	TableCount  int    `json:"tableCount"`
	RowCount    int64  `json:"rowCount"` // in all tables
}

// storedProgress is committed with each batch, so the work survives the server that does it.
type storedProgress struct {
	DoneTableCount int          `json:"doneTableCount"`
	ResumeKey      []byte       `json:"resumeKey,omitempty"`
	RowCount       int64        `json:"rowCount"`
	OwnerID        uint64       `json:"ownerId"`
	UpdateTime     kv.Timestamp `json:"updateTime"`
}

func listChangedTables(compiled *schema.Schema) []*schema.Table {
	var tables []*schema.Table
	for _, candidate := range compiled.Tables {
		if candidate.Change != nil {
			tables = append(tables, candidate)
		}
	}
	return tables
}

// Reasons for which a backfill transaction has nothing to commit.
var (
	errOtherOwner    = errors.New("another server advances the schema change")
	errBackfillEnded = errors.New("all rows are checked")
)

// advanceChange takes one step toward the target of current, unless another server is doing so.
func (c *Catalog) advanceChange(current *program, at kv.Stamp) (_ Progress, isOwner bool, err error) {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	step := backfillStep{
		ownerID:     c.ownerID,
		release:     current.record.Target,
		tables:      listChangedTables(current.schema),
		maxRowCount: backfillRowCount,
	}
	if slices.ContainsFunc(step.tables, func(changed *schema.Table) bool {
		return changed.Change.Successor != nil && changed.Change.Successor.LacksGoCode()
	}) {
		return Progress{}, false, nil // only a server with the target's Go code can check the rows
	}
	err = c.transact(current, step.run)
	violation, isViolation := errors.AsType[*table.RowViolation](err)
	next := *current.record
	switch {
	case err == nil:
		return step.describeProgress(), true, nil
	case errors.Is(err, errOtherOwner):
		return step.describeProgress(), false, nil
	case isViolation:
		next.Target, next.IsEnforced = nil, false
		next.Refusal = &refusal{ReleaseID: step.release.ID, Reason: violation.Text}
	case !errors.Is(err, errBackfillEnded):
		return Progress{}, false, err
	case !c.canActivate(current, at):
		return Progress{}, false, nil
	case next.IsEnforced:
		next = next.activateTarget()
	default:
		next.IsEnforced = true
	}
	_, err = c.publish(current, next, nil)
	return Progress{}, true, err
}

// canActivate reports whether the servers can be expected to run the target's code at once.
func (c *Catalog) canActivate(current *program, at kv.Stamp) bool {
	// All servers start to load the bundle together. Another may take twice as long as this one.
	result, err := current.targetBundle.load(at)
	return err == nil && time.Since(result.endTime) >= result.duration
}

// backfillStep is the transaction that checks and indexes one batch of rows.
type backfillStep struct {
	ownerID     uint64
	release     *release
	tables      []*schema.Table
	maxRowCount int
	progress    storedProgress
}

func (s *backfillStep) run(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
	report, err := snapshot.Get(getViolationKey(s.release.ID))
	if err != nil {
		return nil, err
	}
	if report != nil {
		return nil, &table.RowViolation{Text: string(report)}
	}
	progressKey := getProgressKey(s.release.ID)
	encoded, err := snapshot.Get(progressKey)
	if s.progress = (storedProgress{OwnerID: s.ownerID}); encoded != nil {
		err = json.Unmarshal(encoded, &s.progress)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the progress of release %d: %w", s.release.ID, err)
	case s.progress.DoneTableCount == len(s.tables):
		return nil, errBackfillEnded
	case s.progress.OwnerID != s.ownerID && at.Timestamp < s.progress.UpdateTime+uint64(takeoverDelay.Microseconds()):
		return nil, errOtherOwner
	}
	writes, err := s.processRows(snapshot, s.tables[s.progress.DoneTableCount])
	s.maxRowCount = max(1, s.maxRowCount/4) // another attempt means a conflict, which fewer rows make rarer
	s.progress.OwnerID, s.progress.UpdateTime = s.ownerID, at.Timestamp
	return append(writes, kv.Pair{Key: progressKey, Value: encodeJSON(s.progress)}), err
}

func (s *backfillStep) processRows(snapshot function.Snapshot, changed *schema.Table) (entries []kv.Pair, err error) {
	span := changed.Primary.GetSpan()
	if s.progress.ResumeKey != nil {
		span.Start, s.progress.ResumeKey = s.progress.ResumeKey, nil
	}
	rowCount, byteCount := 0, 0
	var rowErr error
	err = snapshot.Scan(span, false, s.maxRowCount+1, func(key, row []byte) bool {
		if rowCount == s.maxRowCount || byteCount >= backfillBytes {
			s.progress.ResumeKey = key
			return false
		}
		entryCount := len(entries)
		if entries, rowErr = table.BackfillRow(entries, changed, kv.Pair{Key: key, Value: row}); rowErr != nil {
			return false
		}
		rowCount++
		byteCount += len(row)
		for _, entry := range entries[entryCount:] {
			byteCount += len(entry.Key)
		}
		return true
	})
	if s.progress.RowCount += int64(rowCount); s.progress.ResumeKey == nil {
		s.progress.DoneTableCount++
	}
	return entries, errors.Join(err, rowErr)
}

func (s *backfillStep) describeProgress() Progress {
	position := min(s.progress.DoneTableCount, len(s.tables)-1)
	return Progress{Table: s.tables[position].Name, TableNumber: position + 1, TableCount: len(s.tables), RowCount: s.progress.RowCount}
}
