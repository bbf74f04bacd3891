package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// backfillStep checks and indexes some rows, and then stores its progress. If its server fails in between, another repeats the work.
type backfillStep struct {
	*Catalog
	current     *program
	release     *release // nil for a rewrite of expiries
	progressKey []byte
	tables      []*schema.Table

	at              kv.Stamp // of encodedProgress
	encodedProgress []byte   // as it was before the step
	progress        storedProgress
}

func (s *backfillStep) run() error {
	err := s.transact(s.current, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) { return nil, s.begin(snapshot, at) })
	if err != nil {
		return err
	}
	if s.progress.DoneTableCount < len(s.tables) {
		err = s.processTable(s.tables[s.progress.DoneTableCount])
	} else {
		err = s.processQueue(s.at)
	}
	if errors.As(err, new(*table.RowViolation)) {
		return err
	}
	s.progress.OwnerID, s.progress.UpdateTime = s.ownerID, s.at.Timestamp
	return cmp.Or(err, s.transact(s.current, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
		stored, err := snapshot.Get(s.progressKey)
		if err == nil && !bytes.Equal(stored, s.encodedProgress) {
			err = errMustWait
		}
		return []kv.Pair{{Key: s.progressKey, Value: encodeJSON(s.progress)}}, err
	}))
}

// begin reads the progress, and returns an error unless this server has work to do.
func (s *backfillStep) begin(snapshot function.Snapshot, at kv.Stamp) error {
	if err := s.checkViolation(snapshot); err != nil {
		return err
	}
	encoded, err := snapshot.Get(s.progressKey)
	if err == nil {
		err = s.decodeProgress(encoded)
	}
	switch s.at, s.encodedProgress = at, encoded; {
	case err != nil:
		return fmt.Errorf("read the progress of the backfill: %w", err)
	case s.progress.DoneTableCount == len(s.tables) && at.Timestamp < s.progress.LastSkippedExpiry:
		return errMustWait
	case s.progress.DoneTableCount == len(s.tables) && !s.needsQueueCheck(at):
		return errBackfillEnded
	case s.progress.DoneTableCount == len(s.tables): // writers wait for the check of the queue, so it does not wait for an owner
	case s.progress.OwnerID != s.ownerID && s.stall.measure(at, encoded) < takeoverDelay:
		return errMustWait
	case s.progress.OwnerID != s.ownerID:
		s.progress.SnapshotTime = at.Timestamp // the stored one may precede a restore, which wrote every row above it
	}
	return nil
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

func (s *backfillStep) needsQueueCheck(at kv.Stamp) bool {
	queue := &s.progress.Queue
	return s.release != nil && s.current.record.IsEnforced && s.release.GoCheck != nil && (queue.CatalogVersion != at.CatalogVersion || queue.ResumeKey != nil)
}

func (s *backfillStep) processQueue(at kv.Stamp) error {
	span := getIndexSpan(s.release.GoCheck.QueueID)
	if s.progress.Queue.CatalogVersion == at.CatalogVersion {
		span.Start = s.progress.Queue.ResumeKey
	}
	entries, err := readFirstPairs(s.Store, at, kv.ReadRange{Span: span})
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
	return Progress{
		Table: s.tables[position].Name, TableNumber: position + 1, TableCount: len(s.tables), RowCount: s.progress.RowCount,
		DoneFraction: s.progress.estimateDoneFraction(),
	}
}
