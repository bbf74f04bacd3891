package catalog

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

const (
	// maxPartCount keeps the stored progress within the size of a value, even with the longest keys.
	maxPartCount   = 256
	minPartBytes   = 64 << 10
	maxWorkerCount = 32
	// The new indexes of a table of minSpreadBytes are divided by the entries of the first sampledRowCount rows of each part.
	minSpreadBytes  = 64 << 20
	sampledRowCount = 64
	// stepDuration is the time after which a step starts no further batch, and stores its progress.
	stepDuration = time.Second
)

// storedPart is the remaining keys of a share of a table. One worker at a time processes it.
type storedPart struct {
	Start     []byte `json:"start"` // nil once it is done
	End       []byte `json:"end"`
	ByteCount int64  `json:"byteCount"` // an estimate, for the whole share
	IsStarted bool   `json:"isStarted,omitzero"`
}

// divideRows returns the first part of span, so that a refusal usually names the first row. The others follow in random order, so that
// the parts in progress are on different nodes.
func divideRows(store kv.Store, at kv.Stamp, span kv.Span) (parts []storedPart, totalBytes int64, _ error) {
	pieces, err := kv.DivideSpan(store, at, span, math.MaxInt64, storageTimeout)
	if err != nil {
		return nil, 0, err
	}
	for _, piece := range pieces {
		totalBytes += piece.ByteCount
	}
	partBytes := max(minPartBytes, totalBytes/maxPartCount+1)
	if pieces, err = kv.DivideSpan(store, at, span, partBytes, storageTimeout); err != nil {
		return nil, 0, err
	}
	totalBytes = 0
	for _, piece := range pieces {
		if len(parts) == 0 || len(parts) < maxPartCount && parts[len(parts)-1].ByteCount >= partBytes {
			parts = append(parts, storedPart{Start: piece.Span.Start})
		}
		last := &parts[len(parts)-1]
		last.End, last.ByteCount, totalBytes = piece.Span.End, last.ByteCount+piece.ByteCount, totalBytes+piece.ByteCount
	}
	rand.Shuffle(len(parts)-1, func(i, j int) { parts[i+1], parts[j+1] = parts[j+1], parts[i+1] })
	return parts, totalBytes, nil
}

// planParts sets progress.Parts, unless the table is empty.
func (s *backfillStep) planParts(changed *schema.Table) (err error) {
	progress, span := &s.progress, changed.Primary.GetSpan()
	if progress.EndKey == nil {
		last, err := readFirstPairs(s.Store, s.at, kv.ReadRange{Span: span, Reverse: true, Limit: 1, IncludesExpired: changed.ExtensionTime != 0})
		if err != nil || len(last.Pairs) == 0 {
			return err
		}
		progress.EndKey, progress.SnapshotTime = kv.GetSuccessor(last.Pairs[0].Key), s.at.Timestamp
	}
	if progress.ResumeKey != nil {
		span.Start = progress.ResumeKey
	}
	if span.End = progress.EndKey; !span.IsEmpty() {
		progress.Parts, progress.TableBytes, err = divideRows(s.Store, s.at, span)
	}
	return err
}

// spreadNewIndexes divides the new indexes of a large table into regions, since one region applies its writes on one thread.
func (s *backfillStep) spreadNewIndexes(changed *schema.Table) error {
	spreader, hasRegions := s.Store.(kv.Spreader)
	if !hasRegions || s.release == nil || len(changed.Change.NewIndexes) == 0 || s.progress.TableBytes < minSpreadBytes {
		return nil
	}
	sample := table.Backfill{Table: changed}
	for _, part := range s.progress.Parts {
		rows, err := readFirstPairs(s.Store, s.at, kv.ReadRange{Span: kv.Span{Start: part.Start, End: part.End}, Limit: sampledRowCount, IsBackground: true})
		if err != nil {
			return err
		}
		for _, row := range rows.Pairs {
			row.Value, _ = kv.SplitExpiry(row.Key, row.Value)
			_ = sample.AddRow(row) // the batch of the row reports a violation
		}
	}
	var spans []kv.Span
	for _, index := range changed.Change.NewIndexes {
		spans = append(spans, index.GetSpan())
	}
	return spreader.SpreadSpans(spans, sample.GetEntries(), s.progress.TableBytes, storageTimeout)
}

// processTable advances s.progress, even if it returns an error.
func (s *backfillStep) processTable(changed *schema.Table) (err error) {
	progress := &s.progress
	if len(progress.Parts) == 0 {
		if err := s.planParts(changed); err != nil {
			return err
		}
		if err := s.spreadNewIndexes(changed); err != nil {
			s.Logger.Info("the new indexes are built without regions of their own", "table", changed.Name, "error", err)
		}
	}
	err = s.processParts(changed)
	if errors.Is(err, kv.ErrSnapshotTooOld) {
		progress.SnapshotTime = s.at.Timestamp
		err = s.processParts(changed)
	}
	progress.Parts = slices.DeleteFunc(progress.Parts, func(part storedPart) bool { return part.Start == nil })
	if len(progress.Parts) == 0 {
		progress.ResumeKey, progress.EndKey = nil, nil
		progress.DoneTableCount++
	} else {
		progress.ResumeKey = slices.MinFunc(progress.Parts, func(a, b storedPart) int { return bytes.Compare(a.Start, b.Start) }).Start
	}
	return err
}

// processParts runs batches until stepDuration has passed or one fails. A step at most doubles the row count, so a schema that most
// rows violate is refused after one batch.
func (s *backfillStep) processParts(changed *schema.Table) (failure error) {
	var (
		workers                   sync.WaitGroup
		mutex                     sync.Mutex // guards failure, and the counts of s.progress
		takenCount, allowedCount  atomic.Int64
		progress, deadline, parts = &s.progress, time.Now().Add(stepDuration), s.progress.Parts
	)
	allowedCount.Store(max(1, progress.RowCount/backfillRowCount))
	processBatch := func(part *storedPart) (canContinue bool) {
		defer s.Transactor.Throttle.Acquire()()
		if time.Now().After(deadline) || allowedCount.Add(-1) < 0 {
			return false
		}
		batch := rowBatch{
			Catalog: s.Catalog, current: s.current, table: changed, span: kv.Span{Start: part.Start, End: part.End},
			listStamp: kv.Stamp{Timestamp: progress.SnapshotTime, CatalogVersion: s.at.CatalogVersion},
		}
		runBatch := batch.run
		if s.release == nil {
			runBatch = batch.rewriteRows
		}
		err := runBatch()
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			part.Start, part.IsStarted = bytes.Clone(batch.resumeKey), true
			if bytes.Compare(part.Start, part.End) >= 0 {
				part.Start = nil
			}
			progress.RowCount, progress.LastSkippedExpiry = progress.RowCount+batch.rowCount, max(progress.LastSkippedExpiry, batch.lastSkippedExpiry)
			progress.Duplicates = addDuplicates(progress.Duplicates, batch.duplicates)
		} else if failure == nil || errors.As(err, new(*table.RowViolation)) {
			failure = err
		}
		return failure == nil
	}
	for range min(int64(len(parts)), maxWorkerCount, allowedCount.Load()) {
		workers.Go(func() {
			for partIndex := int(takenCount.Add(1) - 1); partIndex < len(parts); partIndex = int(takenCount.Add(1) - 1) {
				for part := &parts[partIndex]; part.Start != nil; {
					if !processBatch(part) {
						return
					}
					if s.FoldBacklog != nil && s.release != nil { // after the batch, so that it cannot use up a step
						s.FoldBacklog(changed.Change.NewIndexes, s.current.version)
					}
				}
			}
		})
	}
	workers.Wait()
	return failure
}

// estimateDoneFraction counts a part that has started as half done.
func (p *storedProgress) estimateDoneFraction() float64 {
	if len(p.Parts) == 0 || p.TableBytes == 0 {
		return 0
	}
	var remainingBytes int64
	for _, part := range p.Parts {
		if remainingBytes += part.ByteCount; part.IsStarted {
			remainingBytes -= part.ByteCount / 2
		}
	}
	return 1 - float64(remainingBytes)/float64(p.TableBytes)
}
