// Package interval maps keys to the queries that read them.
//
// Each distinct interval is stored once, as a record that holds its span and its set of readers.
// A hash table finds the records of points, an augmented B+tree finds those of ranges, and each
// query has the list of its records. All of them live in pointer-free arenas and refer to each other
// by 32-bit addresses, so the size of the index does not affect garbage collection. The arenas
// hold up to 16 GiB of records (about 500 million), 16 GiB of lists and 8 GiB of reader sets.
// journal/interval-index.md has the alternatives and measurements.
package interval

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/readset/readset/internal/kv"
)

// MaxQueryID is the largest query id that an Index accepts.
const MaxQueryID = listFlag - 1

// Statistics describes the size of an Index.
type Statistics struct {
	QueryCount            int // queries with a non-empty read set
	IntervalCount         int // before sharing
	DistinctIntervalCount int
	MemoryBytes           int
}

// Index holds the registered read set of every query. Query ids index an array, so the caller
// keeps them dense by reusing those of removed queries. It is not safe for concurrent use, and no
// callback or iterator body may call its methods.
type Index struct {
	records    recordStore
	readers    readerStore
	blocks     *arena // record lists, hash buckets and tree nodes
	queries    segmentedArray[recordList]
	points     pointTable
	ranges     rangeTree
	statistics Statistics

	keyBuffer                                   []byte
	hashBuffer                                  []uint64
	recordBuffer, droppedBuffer, prefetchBuffer []address
}

// recordList holds the records of one query, in the order of its ReadSet.
type recordList struct {
	block  address
	length uint32
}

// New returns an empty index.
func New() *Index {
	records, blocks := recordStore{newArena(32)}, newArena(32)
	index := &Index{
		records: records,
		readers: readerStore{newArena(31)},
		blocks:  blocks,
		points:  pointTable{records: records, blocks: blocks, bucketCount: 1},
		ranges:  rangeTree{records: records, blocks: blocks},
	}
	index.ranges.root = index.ranges.newNode(0)
	return index
}

func (x *Index) getRecords(queryID uint32) []address {
	if queryID >= x.queries.getLength() {
		return nil
	}
	list := x.queries.at(queryID)
	return x.blocks.getWords(list.block)[:list.length]
}

// Replace makes readSet the registered read set of queryID. Only intervals that were added or
// dropped touch the shared structures. It neither modifies nor retains readSet.
func (x *Index) Replace(queryID uint32, readSet *ReadSet) {
	if queryID > MaxQueryID {
		panic(fmt.Sprintf("interval index: queryID %d exceeds MaxQueryID %d", queryID, MaxQueryID))
	}
	oldRecords := x.getRecords(queryID)
	newRecords := append(x.recordBuffer[:0], make([]address, readSet.Len())...)
	x.recordBuffer = newRecords

	x.records.prefetch(oldRecords)

	// A re-run mostly reads the same spans in the same order, so try the position after the last
	// retained span before hashing.
	position, dropped := 0, x.droppedBuffer[:0]
	for _, record := range oldRecords {
		if position == len(newRecords) || !x.records.hasSpan(record, readSet.getSpan(position)) {
			found := readSet.findIndex(x.records.getSpan(record).trim())
			if found < 0 {
				dropped = append(dropped, record)
				continue
			}
			position = found
		}
		newRecords[position] = record
		position++
	}
	x.droppedBuffer = dropped
	x.prefetchChanges(dropped, newRecords, readSet, queryID)
	for _, record := range dropped {
		x.releaseRecord(record, queryID)
	}
	for position, record := range newRecords {
		if record == 0 {
			newRecords[position] = x.acquireRecord(readSet.getSpan(position), readSet.entries[position].hash, queryID)
		}
	}

	x.statistics.QueryCount += min(len(newRecords), 1) - min(len(oldRecords), 1)
	x.statistics.IntervalCount += len(newRecords) - len(oldRecords)
	list := x.queries.at(queryID)
	*list = recordList{x.blocks.resize(list.block, len(oldRecords), len(newRecords)), uint32(len(newRecords))}
	copy(x.getRecords(queryID), newRecords)
}

// prefetchChanges prefetches what releasing dropped and filling the gaps of newRecords will touch.
func (x *Index) prefetchChanges(dropped, newRecords []address, readSet *ReadSet, queryID uint32) {
	hashes := x.hashBuffer[:0]
	for _, record := range dropped {
		if span := x.records.getSpan(record); *x.records.getReaders(record) == queryID && !span.isRange() {
			hashes = append(hashes, span.trim().hash())
		}
	}
	for position, record := range newRecords {
		if record == 0 && !readSet.getSpan(position).isRange() {
			hashes = append(hashes, readSet.entries[position].hash)
		}
	}
	records := x.points.prefetch(hashes, append(x.prefetchBuffer[:0], dropped...))
	x.prefetchReaders(records)
	x.hashBuffer, x.prefetchBuffer = hashes, records
}

// prefetchReaders prefetches the reader lists of records, and overwrites records.
func (x *Index) prefetchReaders(records []address) {
	lists := records[:0]
	for _, record := range records {
		if readers := *x.records.getReaders(record); readers&listFlag != 0 {
			lists = append(lists, readers&^listFlag)
		}
	}
	x.readers.prefetch(lists)
	for _, list := range lists {
		x.readers.prefetchBlock(list, 1+min(len(x.readers.getElements(list)), maxListLength))
	}
}

// Remove drops the read set of queryID, if it has one.
func (x *Index) Remove(queryID uint32) { x.Replace(queryID, &ReadSet{}) }

// acquireRecord adds queryID to the readers of span and returns its record.
func (x *Index) acquireRecord(span encodedSpan, hash uint64, queryID uint32) address {
	var record address
	if span.isRange() {
		record = x.ranges.find(span)
	} else {
		record = x.points.find(span, hash)
	}
	if record != 0 {
		readers := x.records.getReaders(record)
		*readers = x.readers.addReader(*readers, queryID)
		return record
	}
	record = x.records.addRecord(span, queryID)
	if span.isRange() {
		x.ranges.insert(record, span)
	} else {
		x.points.insert(record, hash)
	}
	x.statistics.DistinctIntervalCount++
	return record
}

// releaseRecord removes queryID from the readers of record, and frees a record that has no other.
func (x *Index) releaseRecord(record address, queryID uint32) {
	if readers := x.records.getReaders(record); *readers != queryID {
		*readers = x.readers.removeReader(*readers, queryID)
		return
	}
	if span := x.records.getSpan(record).trim(); span.isRange() {
		x.ranges.remove(record, span)
	} else {
		x.points.remove(record, span.hash())
	}
	x.records.removeRecord(record)
	x.statistics.DistinctIntervalCount--
}

// Match calls visit for every query that read key, once for each of its distinct intervals that
// contains key. The order depends only on the sequence of calls made to the index.
func (x *Index) Match(key []byte, visit func(queryID uint32)) {
	x.keyBuffer = appendSpan(x.keyBuffer[:0], kv.Span{Start: key})
	records := x.recordBuffer[:0]
	if record := x.points.find(x.keyBuffer, encodedSpan(x.keyBuffer).hash()); record != 0 {
		records = append(records, record)
	}
	x.recordBuffer = x.ranges.appendContaining(records, x.ranges.root, x.ranges.height, key, false)
	for _, record := range x.recordBuffer {
		x.readers.visitReaders(*x.records.getReaders(record), visit)
	}
}

// MatchSpans calls visit once for every query that read a key of any of spans. Points are not
// ordered, so it scans every read set; pass all the spans of one event together.
func (x *Index) MatchSpans(spans []kv.Span, visit func(queryID uint32)) {
	ranges := mergeSpans(spans)
	if len(ranges) == 0 {
		return
	}
	isOverlapping := func(record address) bool {
		span := x.records.getSpan(record).decode(&x.keyBuffer)
		next := sort.Search(len(ranges), func(index int) bool { return bytes.Compare(ranges[index].End, span.Start) > 0 })
		return next < len(ranges) && ranges[next].Overlaps(span)
	}
	for queryID := range x.queries.getLength() {
		records := x.getRecords(queryID)
		if x.records.prefetch(records); slices.ContainsFunc(records, isOverlapping) {
			visit(queryID)
		}
	}
}

// mergeSpans returns the union of spans as sorted, disjoint, non-empty ranges.
func mergeSpans(spans []kv.Span) []kv.Span {
	sorted := slices.Clone(spans)
	slices.SortFunc(sorted, func(a, b kv.Span) int { return bytes.Compare(a.Start, b.Start) })
	merged := sorted[:0]
	for _, span := range sorted {
		if span.IsPoint() {
			span.End = kv.GetSuccessor(span.Start)
		}
		switch last := len(merged) - 1; {
		case !span.Contains(span.Start):
		case last < 0 || bytes.Compare(merged[last].End, span.Start) < 0:
			merged = append(merged, span)
		case bytes.Compare(merged[last].End, span.End) < 0:
			merged[last].End = span.End
		}
	}
	return merged
}

// Spans iterates over the registered read set of queryID. Each span is valid only until the next,
// and must not be modified.
func (x *Index) Spans(queryID uint32) iter.Seq[kv.Span] {
	return func(yield func(kv.Span) bool) {
		for _, record := range x.getRecords(queryID) {
			if !yield(x.records.getSpan(record).decode(&x.keyBuffer)) {
				return
			}
		}
	}
}

// FindSpan returns a copy of the first span in the read set of queryID that contains key.
func (x *Index) FindSpan(queryID uint32, key []byte) (kv.Span, bool) {
	for span := range x.Spans(queryID) {
		if span.Contains(key) {
			return kv.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}, true
		}
	}
	return kv.Span{}, false
}

// GetStatistics returns the current size of the index, in constant time.
func (x *Index) GetStatistics() Statistics {
	statistics := x.statistics
	statistics.MemoryBytes = x.records.byteCount + x.readers.byteCount + x.blocks.byteCount +
		x.queries.getByteCount() + x.points.buckets.getByteCount()
	return statistics
}
