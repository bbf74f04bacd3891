// Package interval maps keys to the queries that read them.
package interval

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/readset/readset/internal/kv"
)

// ReadSet collects the spans that one run of a query reads. The zero value is empty and ready
// for use. Building one needs no access to an Index.
type ReadSet struct {
	spans []kv.Span
}

// Reset empties the read set and keeps its memory.
func (r *ReadSet) Reset() { r.spans = r.spans[:0] }

// Add copies span into the read set. Duplicates are allowed; an empty range is ignored.
func (r *ReadSet) Add(span kv.Span) {
	if span.IsPoint() || bytes.Compare(span.Start, span.End) < 0 {
		r.spans = append(r.spans, kv.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
}

// Len returns the number of spans added since the last Reset.
func (r *ReadSet) Len() int { return len(r.spans) }

// Spans iterates over the added spans, which are valid until the next Add or Reset.
func (r *ReadSet) Spans() iter.Seq[kv.Span] { return slices.Values(r.spans) }

// Statistics describes the size of an Index.
type Statistics struct {
	QueryCount            int
	IntervalCount         int // before sharing
	DistinctIntervalCount int
	MemoryBytes           int
}

// Index holds the registered read set of every query. Query ids index an array, so the caller
// keeps them dense by reusing those of removed queries. It is not safe for concurrent use, and no
// callback or iterator body may call its methods.
type Index struct {
	readSets [][]kv.Span
	points   map[string]map[uint32]struct{}
	ranges   map[[2]string]map[uint32]struct{}
}

// New returns an empty index.
func New() *Index {
	return &Index{points: map[string]map[uint32]struct{}{}, ranges: map[[2]string]map[uint32]struct{}{}}
}

// Replace makes readSet the registered read set of queryID. It does not retain readSet.
func (x *Index) Replace(queryID uint32, readSet *ReadSet) {
	x.Remove(queryID)
	for int(queryID) >= len(x.readSets) {
		x.readSets = append(x.readSets, nil)
	}
	x.readSets[queryID] = slices.Clone(readSet.spans)
	for _, span := range readSet.spans {
		if span.IsPoint() {
			addReader(x.points, string(span.Start), queryID)
		} else {
			addReader(x.ranges, [2]string{string(span.Start), string(span.End)}, queryID)
		}
	}
}

func addReader[K comparable](readers map[K]map[uint32]struct{}, key K, queryID uint32) {
	if readers[key] == nil {
		readers[key] = map[uint32]struct{}{}
	}
	readers[key][queryID] = struct{}{}
}

func removeReader[K comparable](readers map[K]map[uint32]struct{}, key K, queryID uint32) {
	delete(readers[key], queryID)
	if len(readers[key]) == 0 {
		delete(readers, key)
	}
}

// Remove drops the read set of queryID, if it has one.
func (x *Index) Remove(queryID uint32) {
	if int(queryID) >= len(x.readSets) {
		return
	}
	for _, span := range x.readSets[queryID] {
		if span.IsPoint() {
			removeReader(x.points, string(span.Start), queryID)
		} else {
			removeReader(x.ranges, [2]string{string(span.Start), string(span.End)}, queryID)
		}
	}
	x.readSets[queryID] = nil
}

// Match calls visit for every query that read key, once for each of its distinct intervals that
// contains key. The order depends only on the sequence of calls made to the index.
func (x *Index) Match(key []byte, visit func(queryID uint32)) {
	queryIDs := slices.Collect(maps.Keys(x.points[string(key)]))
	for bounds, readers := range x.ranges {
		if bounds[0] <= string(key) && string(key) < bounds[1] {
			queryIDs = slices.AppendSeq(queryIDs, maps.Keys(readers))
		}
	}
	slices.Sort(queryIDs)
	for _, queryID := range queryIDs {
		visit(queryID)
	}
}

// MatchSpan calls visit at least once for every query that read a key of span. For a range, its
// cost is proportional to the size of the index.
func (x *Index) MatchSpan(span kv.Span, visit func(queryID uint32)) {
	for queryID, spans := range x.readSets {
		if slices.ContainsFunc(spans, span.Overlaps) {
			visit(uint32(queryID))
		}
	}
}

// Spans iterates over the registered read set of queryID. Each span is valid only until the next.
func (x *Index) Spans(queryID uint32) iter.Seq[kv.Span] {
	if int(queryID) >= len(x.readSets) {
		return slices.Values([]kv.Span(nil))
	}
	return slices.Values(x.readSets[queryID])
}

// FindSpan returns a copy of a span in the read set of queryID that contains key.
func (x *Index) FindSpan(queryID uint32, key []byte) (kv.Span, bool) {
	for span := range x.Spans(queryID) {
		if span.Contains(key) {
			return kv.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}, true
		}
	}
	return kv.Span{}, false
}

// GetStatistics returns the current size of the index.
func (x *Index) GetStatistics() Statistics {
	statistics := Statistics{DistinctIntervalCount: len(x.points) + len(x.ranges)}
	for _, spans := range x.readSets {
		statistics.QueryCount += min(len(spans), 1)
		statistics.IntervalCount += len(spans)
	}
	return statistics
}
