package catalog

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// backfillStep is the transaction that checks and indexes one batch of rows.
type backfillStep struct {
	store       kv.Store
	stall       *stallTimer
	isEnforced  bool
	ownerID     uint64
	release     *release // nil for a rewrite of expiries
	progressKey []byte
	tables      []*schema.Table
	maxRowCount int
	progress    storedProgress
}

func (s *backfillStep) run(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
	if err := s.checkViolation(snapshot); err != nil {
		return nil, err
	}
	encoded, err := snapshot.Get(s.progressKey)
	if err == nil {
		err = s.decodeProgress(encoded)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the progress of the backfill: %w", err)
	case s.progress.DoneTableCount == len(s.tables) && at.Timestamp < s.progress.LastSkippedExpiry:
		return nil, errMustWait
	case s.progress.DoneTableCount == len(s.tables) && !s.needsQueueCheck(at):
		return nil, errBackfillEnded
	case s.progress.OwnerID != s.ownerID && s.stall.measure(at, encoded) < takeoverDelay:
		return nil, errMustWait
	case s.progress.OwnerID != s.ownerID:
		s.progress.SnapshotTime = at.Timestamp // the stored one may precede a restore, which wrote every row above it
	}
	var writes []kv.Pair
	if s.progress.DoneTableCount < len(s.tables) {
		writes, err = s.processRows(snapshot, at, s.tables[s.progress.DoneTableCount])
	} else {
		err = s.processQueue(at)
	}
	s.maxRowCount = max(1, s.maxRowCount/4) // another attempt means a conflict, which fewer rows make rarer
	s.progress.OwnerID, s.progress.UpdateTime = s.ownerID, at.Timestamp
	return append(writes, kv.Pair{Key: s.progressKey, Value: encodeJSON(s.progress)}), err
}

// checkViolation returns what a mutation has reported about the release.
func (s *backfillStep) checkViolation(snapshot function.Snapshot) error {
	if s.release == nil {
		return nil
	}
	report, err := snapshot.Get(getViolationKey(s.release.ID))
	if report != nil {
		return &table.RowViolation{Text: string(report)}
	}
	return err
}

// decodeProgress sets s.progress. encoded is nil before the first batch.
func (s *backfillStep) decodeProgress(encoded []byte) error {
	s.progress = storedProgress{OwnerID: s.ownerID}
	encoded = bytes.TrimPrefix(encoded, []byte("go")) // release d8c76a2 stored this tag for a Go upgrade
	if len(encoded) == 0 {
		return nil
	}
	return json.Unmarshal(encoded, &s.progress)
}

// listRows returns the next rows of span as of progress.SnapshotTime. It reads outside the transaction, which thus
// conflicts with no insert.
func (s *backfillStep) listRows(at kv.Stamp, span kv.Span) (kv.ReadResult, error) {
	progress := &s.progress
	if progress.ResumeKey != nil {
		span.Start = progress.ResumeKey
	}
	if progress.EndKey == nil {
		last, err := readFirstPairs(s.store, at, kv.ReadRange{Span: span, Reverse: true, Limit: 1})
		if err != nil || len(last.Pairs) == 0 {
			return kv.ReadResult{}, err
		}
		progress.EndKey, progress.SnapshotTime = kv.GetSuccessor(last.Pairs[0].Key), at.Timestamp
	}
	request := kv.ReadRange{Span: kv.Span{Start: span.Start, End: progress.EndKey}, Limit: s.maxRowCount}
	rows, err := readFirstPairs(s.store, kv.Stamp{Timestamp: progress.SnapshotTime, CatalogVersion: at.CatalogVersion}, request)
	if errors.Is(err, kv.ErrSnapshotTooOld) {
		progress.SnapshotTime = at.Timestamp
		return readFirstPairs(s.store, at, request)
	}
	return rows, err
}

func (s *backfillStep) processRows(snapshot function.Snapshot, at kv.Stamp, changed *schema.Table) ([]kv.Pair, error) {
	listed, err := s.listRows(at, changed.Primary.GetSpan())
	if err != nil {
		return nil, err
	}
	keys := make([][]byte, len(listed.Pairs))
	clock := snapshot.GetClock()
	clock.Timestamp += kv.Timestamp(expiryMargin.Microseconds())
	for position, row := range listed.Pairs {
		keys[position] = row.Key
		if _, expiry := kv.SplitExpiry(row.Key, row.Value); expiry <= clock.Timestamp {
			s.progress.LastSkippedExpiry = max(s.progress.LastSkippedExpiry, expiry)
		}
	}
	s.progress.ResumeKey = listed.ResumeKey
	batch := table.Backfill{Table: changed}
	var rowErr error
	err = s.visitRows(snapshot, keys, func(key, row []byte) bool {
		if batch.ByteCount >= backfillBytes {
			s.progress.ResumeKey = key
			return false
		}
		rowErr = batch.AddRow(kv.Pair{Key: key, Value: row})
		s.progress.RowCount++
		return rowErr == nil
	})
	if err := errors.Join(err, rowErr); err != nil {
		return nil, err
	}
	if s.progress.ResumeKey == nil || bytes.Compare(s.progress.ResumeKey, s.progress.EndKey) >= 0 {
		s.progress.ResumeKey, s.progress.EndKey = nil, nil
		s.progress.DoneTableCount++
	}
	return batch.Finish(snapshot)
}

// visitRows calls visit for each of the sorted keys that still has a row, until it returns false. A range is cheaper than its
// keys, but conflicts with inserts. So only a first attempt reads one, and only as far as no row has come or gone.
func (s *backfillStep) visitRows(snapshot function.Snapshot, keys [][]byte, visit func(key, row []byte) bool) error {
	if len(keys) > 0 && s.maxRowCount == backfillRowCount {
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
	}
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

func (s *backfillStep) needsQueueCheck(at kv.Stamp) bool {
	queue := &s.progress.Queue
	return s.isEnforced && s.release.GoCheck != nil && (queue.CatalogVersion != at.CatalogVersion || queue.ResumeKey != nil)
}

func (s *backfillStep) processQueue(at kv.Stamp) error {
	span := getIndexSpan(s.release.GoCheck.QueueID)
	if s.progress.Queue.CatalogVersion == at.CatalogVersion {
		span.Start = s.progress.Queue.ResumeKey
	}
	entries, err := readFirstPairs(s.store, at, kv.ReadRange{Span: span})
	if err != nil {
		return err
	}
	for _, entry := range entries.Pairs {
		if err := table.CheckQueueEntry(s.tables, entry.Value); err != nil {
			return err
		}
	}
	s.progress.Queue = queueProgress{at.CatalogVersion, entries.ResumeKey}
	return nil
}

func (s *backfillStep) describeProgress() Progress {
	if len(s.tables) == 0 {
		return Progress{}
	}
	position := min(s.progress.DoneTableCount, len(s.tables)-1)
	return Progress{Table: s.tables[position].Name, TableNumber: position + 1, TableCount: len(s.tables), RowCount: s.progress.RowCount}
}
