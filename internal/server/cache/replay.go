package cache

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
)

// maxSkippedSpanCount is how far a run looks ahead in the previous read set for a span.
const maxSkippedSpanCount = 3

// replay follows a run through the read set of the previous one. A re-run mostly reads the same keys
// in the same order, so they are looked up in batches before the function asks for them.
type replay struct {
	// unmatched is the part of the previous read set after the last span that the run repeated.
	unmatched ReadSet
	// predictions[next:count] belong to the leading spans of unmatched.
	predictions [maxLookupCount]lookup
	next, count int
	// unrecorded is a suffix of the previous read set. The run has repeated its part before unmatched,
	// which is appended to the new read set in one piece.
	unrecorded ReadSet
}

// takeNext advances past the next span, if that is the point key and was a cache hit.
func (r *replay) takeNext(key []byte) (value []byte, isTaken bool) {
	if r.next >= r.count {
		return nil, false
	}
	predicted := &r.predictions[r.next]
	if !predicted.isHit || !bytes.Equal(predicted.key, key) {
		return nil, false
	}
	r.unmatched, r.next = r.unmatched[spanHeaderBytes+len(key):], r.next+1
	return predicted.value, true
}

// appendTaken appends the spans that takeNext has passed since the last call.
func (r *replay) appendTaken(readSet ReadSet) ReadSet {
	readSet = append(readSet, r.unrecorded[:len(r.unrecorded)-len(r.unmatched)]...)
	r.unrecorded = r.unmatched
	return readSet
}

// matchSpan advances past the span in encoded, if that is among the next ones, and reports whether it is.
// It follows a call of appendTaken.
func (r *replay) matchSpan(encoded ReadSet) bool {
	for rest, skipCount := r.unmatched, 0; len(rest) > 0 && skipCount <= maxSkippedSpanCount; skipCount++ {
		if bytes.HasPrefix(rest, encoded) {
			r.unmatched, r.next = rest[len(encoded):], r.next+skipCount+1
			r.unrecorded = r.unmatched
			return true
		}
		_, rest = rest.SplitFirst()
	}
	return false
}

// getPrediction returns the value of the point that was matched last, if it was looked up and cached.
func (r *replay) getPrediction() (value []byte, isHit bool) {
	if r.next > r.count {
		return nil, false
	}
	return r.predictions[r.next-1].value, r.predictions[r.next-1].isHit
}

// countPredicted returns the number of leading keys that the run is about to find among the predictions.
func (r *replay) countPredicted(keys [][]byte) int {
	if r.next >= r.count {
		return 0
	}
	predictions := r.predictions[r.next:r.count]
	for index, key := range keys {
		if index == len(predictions) || !predictions[index].isHit || !bytes.Equal(predictions[index].key, key) {
			return index
		}
	}
	return len(keys)
}

// predictReads looks up the next points of the previous read set, once the last predictions are used.
// They are exact because their frontiers reached the snapshot before the run began.
func (s *Snapshot) predictReads() {
	r := &s.replay
	if r.next < r.count || len(r.unmatched) == 0 || !s.options.IsPreviousResolved {
		return
	}
	r.next, r.count = 0, 0
	for rest := r.unmatched; len(rest) > 0 && r.count < len(r.predictions); r.count++ {
		var span kv.Span
		if span, rest = rest.SplitFirst(); !span.IsPoint() {
			span.Start = nil
		}
		r.predictions[r.count].key = span.Start
	}
	s.lookUpKeys(r.predictions[:r.count])
}
