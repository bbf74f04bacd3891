package region

import (
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/mvcc"
)

// startSweep follows the rise of the floors by collect.
func (s *State) startSweep(collect *format.Collect) {
	for span, bucket := range s.AllBuckets() {
		isInSpan := func(swept *format.Span) bool { return swept.ToKV().Overlaps(span) }
		if len(collect.SweepSpans) > 0 && !slices.ContainsFunc(collect.SweepSpans, isInSpan) {
			continue
		}
		s.QueueSweep(span)
		bucket.SweptFloor, bucket.IsMeasuredAfterSweep = s.Floors.Version, false
		if bucket.MaxRequestMillis < s.Floors.RequestMillis {
			bucket.MaxRequestMillis = 0
		}
		advanceExpiries(bucket, s.Floors.Version)
		if !collect.RepeatsSweep {
			bucket.AgedByteCount = 0
		}
	}
}

func (s *State) startSweepPeriod(progress *format.SweepProgress) {
	s.SweepProgress = progress
	for _, bucket := range s.Buckets {
		bucket.AgedByteCount, bucket.RecentByteCount = bucket.AgedByteCount+bucket.RecentByteCount, 0
	}
}

// QueueSweep adds span to those that the replica has to sweep, unless a sweep has yet to reach all of it.
func (s *State) QueueSweep(span kv.Span) {
	if !slices.ContainsFunc(s.sweepQueue, func(queued kv.Span) bool { return queued.Covers(span) }) {
		s.sweepQueue, s.hasUnsavedRegionState = append(s.sweepQueue, span), true
	}
}

// GetNextSweep returns the first span that the replica has yet to sweep, if it has any.
func (s *State) GetNextSweep() (span kv.Span, isPending bool) {
	if len(s.sweepQueue) == 0 {
		return kv.Span{}, false
	}
	return s.sweepQueue[0], true
}

// HasPendingSweep reports whether the replica has yet to sweep some key of span.
func (s *State) HasPendingSweep(span kv.Span) bool {
	return slices.ContainsFunc(s.sweepQueue, span.Overlaps)
}

// AdvanceSweep records that the span of GetNextSweep is swept below resumeKey, or entirely if resumeKey is nil.
func (s *State) AdvanceSweep(resumeKey []byte) {
	s.hasUnsavedRegionState = true
	if resumeKey == nil {
		s.sweepQueue = s.sweepQueue[1:]
	} else {
		s.sweepQueue[0].Start = resumeKey
	}
}

// WatchWrites records the engine keys of the versions that are written until the next TakeWatchedWrites.
func (s *State) WatchWrites() { s.watchedWrites = [][]byte{} }

// TakeWatchedWrites ends the effect of WatchWrites.
func (s *State) TakeWatchedWrites() (engineKeys [][]byte) {
	engineKeys, s.watchedWrites = s.watchedWrites, nil
	return engineKeys
}

// observeWrite follows each version that the log writes.
func (s *State) observeWrite(key []byte, timestamp kv.Timestamp) {
	if s.outdateLookups(key); s.watchedWrites != nil {
		s.watchedWrites = append(s.watchedWrites, mvcc.GetEngineKey(key, timestamp))
	}
}

func (s *State) restrictSweepQueue(span kv.Span) (queue []kv.Span) {
	for _, queued := range s.sweepQueue {
		if queued.Overlaps(span) {
			queue = append(queue, queued.Intersect(span))
		}
	}
	return queue
}

// loadSweepQueue assumes that a release which stored no queue has left its last sweep unfinished.
func (s *State) loadSweepQueue(stored *format.SweepQueue) {
	if stored == nil && s.Floors.GetVersion() != 0 {
		s.QueueSweep(s.Region.GetSpan())
	}
	for _, span := range stored.GetSpans() {
		s.sweepQueue = append(s.sweepQueue, span.ToKV())
	}
}

func (s *State) encodeSweepQueue() *format.SweepQueue {
	stored := &format.SweepQueue{}
	for _, span := range s.sweepQueue {
		stored.Spans = append(stored.Spans, format.NewSpan(span))
	}
	return stored
}

// GetRetainedKeys returns the keys that a sweep must skip: those that a prepare at or below the floor of versions writes. A
// successor may delete such a key before the prepare is resolved. Without that tombstone, the resolve would bring the key back.
func (s *State) GetRetainedKeys() map[string]bool {
	retainedKeys := map[string]bool{}
	for _, prepared := range s.Prepares {
		if prepared.Timestamp > s.Floors.GetVersion() {
			continue
		}
		for _, part := range prepared.Parts {
			for write := range kv.PackedPairs(part.Writes).All() {
				retainedKeys[string(write.Key)] = true
			}
		}
	}
	return retainedKeys
}
