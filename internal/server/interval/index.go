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
	"slices"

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
// iterator body may call its methods.
type Index struct {
	records    *recordStore
	readers    readerStore
	blocks     *arena // record lists, hash buckets and tree nodes
	queries    segmentedArray[recordList]
	points     *pointTable
	ranges     [rangeTreeCount]rangeTree
	statistics Statistics

	keyBuffer                                   []byte
	hashBuffer                                  []uint64
	recordBuffer, droppedBuffer, prefetchBuffer []address
	positionBuffers                             [rangeTreeCount][]int
	unreadBuffers                               [rangeTreeCount][]address
	match                                       matchBuffers
	rangeBuffer                                 rangeBatch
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

	x.records.prefetchRecords(oldRecords)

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
	x.releaseRecords(dropped, queryID)
	x.acquireRecords(newRecords, readSet, queryID)

	x.statistics.QueryCount += min(len(newRecords), 1) - min(len(oldRecords), 1)
	x.statistics.IntervalCount += len(newRecords) - len(oldRecords)
	list := x.queries.at(queryID)
	*list = recordList{x.blocks.resize(list.block, len(oldRecords), len(newRecords)), uint32(len(newRecords))}
	copy(x.getRecords(queryID), newRecords)
}

// prefetchChanges prefetches what releasing dropped and filling the gaps of newRecords will touch.
func (x *Index) prefetchChanges(dropped, newRecords []address, readSet *ReadSet, queryID uint32) {
	hashes := x.hashBuffer[:0]
	for position, record := range newRecords {
		if record == 0 && !readSet.getSpan(position).isRange() {
			hashes = append(hashes, readSet.entries[position].hash)
		}
	}
	addedCount := len(hashes)
	x.points.prefetchDirectory(hashes)
	for _, record := range dropped {
		x.readers.prefetchReaders(*x.records.getReaders(record))
		x.records.prefetchForFree(record)
	}
	for _, record := range dropped {
		if span := x.records.getSpan(record); *x.records.getReaders(record) == queryID && !span.isRange() {
			hashes = append(hashes, span.trim().hash())
		}
	}
	x.points.prefetchDirectory(hashes[addedCount:])
	x.points.prefetchBuckets(hashes)
	found := x.points.prefetchRecords(hashes[:addedCount], x.prefetchBuffer)
	for _, record := range dropped {
		x.readers.prefetchUpdate(*x.records.getReaders(record))
	}
	for _, record := range found {
		x.readers.prefetchReaders(*x.records.getReaders(record))
	}
	for _, record := range found {
		x.readers.prefetchUpdate(*x.records.getReaders(record))
	}
	x.hashBuffer, x.prefetchBuffer = hashes, found
}

// Remove drops the read set of queryID, if it has one.
func (x *Index) Remove(queryID uint32) { x.Replace(queryID, &ReadSet{}) }

// acquireRecords adds queryID to the readers of each span of readSet whose element of records is 0,
// and sets that element.
func (x *Index) acquireRecords(records []address, readSet *ReadSet, queryID uint32) {
	for position, record := range records {
		if record != 0 {
			continue
		}
		span, hash := readSet.getSpan(position), readSet.entries[position].hash
		if span.isRange() {
			tree := chooseTree(span)
			x.positionBuffers[tree] = append(x.positionBuffers[tree], position)
			continue
		}
		record = x.points.find(span, hash)
		if records[position] = x.addReader(record, span, queryID); record == 0 {
			x.points.insert(records[position], hash)
		}
	}
	for tree, positions := range x.positionBuffers {
		for batch := range slices.Chunk(positions, rangeBatchLength) {
			x.acquireRanges(&x.ranges[tree], batch, records, readSet, queryID)
		}
		x.positionBuffers[tree] = positions[:0]
	}
}

// acquireRanges is acquireRecords for the spans at positions, which are ranges that belong in tree.
func (x *Index) acquireRanges(tree *rangeTree, positions []int, records []address, readSet *ReadSet, queryID uint32) {
	updates := x.rangeBuffer.updates[:0]
	for _, position := range positions {
		updates = append(updates, makeRangeUpdate(readSet.getSpan(position), readSet.entries[position].hash, 0))
	}
	tree.find(updates)
	for index := range updates {
		if record := updates[index].record; record != 0 {
			x.readers.prefetchReaders(*x.records.getReaders(record))
		}
	}
	added := updates[:0]
	for index := range updates {
		update := &updates[index]
		isNew := update.record == 0
		update.record = x.addReader(update.record, update.span, queryID)
		if records[positions[index]] = update.record; isNew {
			update.soleReader = queryID
			added = append(added, *update)
		}
	}
	tree.insert(added)
	x.rangeBuffer.updates = updates
}

// addReader adds queryID to the readers of record, or to those of a new record for span if record
// is 0. It returns that record.
func (x *Index) addReader(record address, span encodedSpan, queryID uint32) address {
	if record == 0 {
		x.statistics.DistinctIntervalCount++
		return x.records.addRecord(span, queryID)
	}
	readers := x.records.getReaders(record)
	*readers = x.readers.addReader(*readers, queryID)
	return record
}

// releaseRecords removes queryID from the readers of records, and frees those that have no other.
func (x *Index) releaseRecords(records []address, queryID uint32) {
	for _, record := range records {
		if readers := x.records.getReaders(record); *readers != queryID {
			*readers = x.readers.removeReader(*readers, queryID)
			continue
		}
		x.statistics.DistinctIntervalCount--
		if span := x.records.getSpan(record); span.isRange() {
			tree := chooseTree(span)
			x.unreadBuffers[tree] = append(x.unreadBuffers[tree], record)
		} else {
			x.points.remove(record, span.trim().hash())
			x.records.removeRecord(record)
		}
	}
	for tree, unread := range x.unreadBuffers {
		for batch := range slices.Chunk(unread, rangeBatchLength) {
			x.ranges[tree].remove(x.rangeBuffer.load(x.records, batch))
			for _, record := range batch {
				x.records.removeRecord(record)
			}
		}
		x.unreadBuffers[tree] = unread[:0]
	}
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
		x.queries.getByteCount() + x.points.buckets.getByteCount() + x.records.prefixes.buckets.getByteCount()
	return statistics
}
