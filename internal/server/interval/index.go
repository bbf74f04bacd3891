// Package interval maps keys to the queries that read them.
//
// Each distinct interval is stored once, as a record that holds its span and its set of readers.
// A hash table finds the records of points, augmented B+trees find those of ranges, and each
// query has the list of its records. All of them live in pointer-free arenas and refer to each other
// by 32-bit addresses, so the size of the index does not affect garbage collection. The arenas
// hold up to 16 GiB of records (about 500 million), 16 GiB of lists and 8 GiB of reader sets.
// journal/interval-index.md has the alternatives and measurements.
package interval

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keygroup"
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
// iterator body may call its methods.
type Index struct {
	records    *recordStore
	readers    readerStore
	blocks     *arena // record lists, hash buckets and tree nodes
	queries    segmentedArray[recordList]
	points     *pointTable
	ranges     [rangeTreeCount]rangeTree
	filter     keygroup.Filter // of the distinct intervals
	statistics Statistics

	keyBuffer    []byte
	recordBuffer []address
	update       updateBuffers
	match        matchBuffers
}

// recordList holds the records of one query, in the order of its ReadSet.
type recordList struct {
	block  address
	length uint32
}

// New returns an empty index.
func New() *Index {
	blocks := newArena(32)
	records := newRecordStore(newArena(32), blocks)
	emptyTree := rangeTree{records: records, nodes: nodeStore{blocks}}
	return &Index{
		records: records,
		readers: readerStore{newArena(31)},
		blocks:  blocks,
		points:  newPointTable(records, blocks),
		ranges:  [...]rangeTree{emptyTree, emptyTree},
	}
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

	readSet.prefetch()
	x.records.prefetchRecords(oldRecords)

	// A re-run mostly reads the same spans in the same order, so try the position after the last
	// retained span before hashing.
	u := &x.update
	u.reset()
	position := 0
	for _, record := range oldRecords {
		if position == len(newRecords) || !x.records.hasSpan(record, readSet.getSpan(position)) {
			span := x.records.getSpan(record).trim()
			found := readSet.findIndex(span)
			if found < 0 {
				u.addDropped(record, span)
				continue
			}
			position = found
		}
		newRecords[position] = record
		position++
	}
	for position, record := range newRecords {
		if record == 0 {
			u.addMissing(position, readSet.getSpan(position))
		}
	}
	x.applyChanges(newRecords, readSet, queryID)

	x.statistics.QueryCount += min(len(newRecords), 1) - min(len(oldRecords), 1)
	x.statistics.IntervalCount += len(newRecords) - len(oldRecords)
	list := x.queries.at(queryID)
	*list = recordList{x.blocks.resize(list.block, len(oldRecords), len(newRecords)), uint32(len(newRecords))}
	copy(x.getRecords(queryID), newRecords)
}

// Remove drops the read set of queryID, if it has one.
func (x *Index) Remove(queryID uint32) { x.Replace(queryID, &ReadSet{}) }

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
		x.queries.getByteCount() + x.points.buckets.getByteCount() + x.records.prefixes.buckets.getByteCount()
	return statistics
}
