package catalog

import (
	"bytes"
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

const (
	backfillRowCount = 2000
	backfillBytes    = 4 << 20
	// A batch must commit before the expiry of each row that it reads, which would never happen at the old end of a busy table. It
	// skips the rows that expire within expiryMargin instead, and the backfill ends after they have expired.
	expiryMargin = 2 * time.Second
)

// rowBatch checks and indexes the first rows of a span. Repeating it changes nothing.
type rowBatch struct {
	*Catalog
	current *program
	table   *schema.Table
	span    kv.Span
	// listStamp selects the rows. They are listed outside the transaction, which thus conflicts with no insert.
	listStamp kv.Stamp

	resumeKey         []byte // nil at the end of span
	rowCount          int64
	lastSkippedExpiry kv.Timestamp
	duplicates        []table.Duplicate // of a rewrite
}

func (b *rowBatch) run() error {
	listed, err := readFirstPairs(b.Store, b.listStamp, kv.ReadRange{Span: b.span, Limit: backfillRowCount, IsBackground: true})
	if err != nil {
		return err
	}
	if len(listed.Pairs) == 0 || b.isValidAsListed(listed.Pairs) {
		b.resumeKey, b.rowCount = listed.ResumeKey, int64(len(listed.Pairs))
		return nil
	}
	err = attemptPastCache(b.Store, b.current.version, func(snapshot *directSnapshot) ([]kv.Pair, error) {
		return b.processRows(snapshot, listed, scanRows)
	})
	if err == nil || errors.As(err, new(*table.RowViolation)) || errors.Is(err, kv.ErrCatalogChanged) || IsOutage(err) {
		return err
	}
	// A conflict is likely, which fewer rows make rarer. The transactor also reserves their keys.
	return b.transact(b.current, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
		// The run that commits may be an earlier one, so each run stays within the rows that the previous run has processed.
		if count := max(1, min(len(listed.Pairs)/4, int(b.rowCount))); count < len(listed.Pairs) {
			listed = kv.ReadResult{Pairs: listed.Pairs[:count], ResumeKey: listed.Pairs[count].Key}
		}
		return b.processRows(snapshot, listed, getRows)
	})
}

// isValidAsListed reports whether rows need no write, and none violates the target. Mutations check their later versions.
func (b *rowBatch) isValidAsListed(rows []kv.Pair) bool {
	if len(b.table.Change.NewIndexes) > 0 {
		return false
	}
	checked := table.Backfill{Table: b.table}
	for _, row := range rows {
		if row.Value, _ = kv.SplitExpiry(row.Key, row.Value); checked.AddRow(row) != nil {
			return false
		}
	}
	return true
}

func (b *rowBatch) processRows(snapshot function.Snapshot, listed kv.ReadResult, visitRows rowVisitor) ([]kv.Pair, error) {
	keys := make([][]byte, 0, len(listed.Pairs))
	marginEnd := snapshot.GetClock().Timestamp + kv.Timestamp(expiryMargin.Microseconds())
	for _, row := range listed.Pairs {
		if _, expiry := kv.SplitExpiry(row.Key, row.Value); expiry != 0 && expiry <= marginEnd {
			// A mutation that postpones the expiry also checks and indexes the row. A scan would read it.
			b.lastSkippedExpiry, visitRows = max(b.lastSkippedExpiry, expiry), getRows
		} else {
			keys = append(keys, row.Key)
		}
	}
	b.resumeKey, b.rowCount = listed.ResumeKey, 0
	collected := table.Backfill{Table: b.table}
	var rowErr error
	err := visitRows(snapshot, keys, func(key, row []byte) bool {
		if collected.ByteCount >= backfillBytes {
			b.resumeKey = key
			return false
		}
		rowErr = collected.AddRow(kv.Pair{Key: key, Value: row})
		b.rowCount++
		return rowErr == nil
	})
	if err := errors.Join(err, rowErr); err != nil {
		return nil, err
	}
	return collected.Finish(snapshot)
}

// rowVisitor calls visit for each of the sorted keys that still has a row, until it returns false.
type rowVisitor func(snapshot function.Snapshot, keys [][]byte, visit func(key, row []byte) bool) error

// scanRows is cheaper than getRows, but conflicts with inserts. It reads a range as far as no row has come or gone.
func scanRows(snapshot function.Snapshot, keys [][]byte, visit func(key, row []byte) bool) error {
	isStopped := false
	span := kv.Span{Start: keys[0], End: kv.GetSuccessor(keys[len(keys)-1])}
	err := snapshot.Scan(span, false, len(keys), func(key, row []byte) bool {
		if !bytes.Equal(key, keys[0]) {
			return false
		}
		keys, isStopped = keys[1:], !visit(key, row)
		return !isStopped && len(keys) > 0
	})
	if err != nil || isStopped {
		return err
	}
	return getRows(snapshot, keys, visit)
}

func getRows(snapshot function.Snapshot, keys [][]byte, visit func(key, row []byte) bool) error {
	if err := snapshot.Prefetch(keys); err != nil {
		return err
	}
	for _, key := range keys {
		if row, err := snapshot.Get(key); err != nil || row != nil && !visit(key, row) {
			return err
		}
	}
	return nil
}
