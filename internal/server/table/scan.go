package table

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// Query selects the rows in a range of an index.
type Query struct {
	Index *schema.Index
	index.Range
	Descending bool
}

// Iterator yields the rows of a Query in index order. It sees the session's writes, also those made
// between calls of Next: a row that a write moves ahead of the iterator is yielded again.
type Iterator struct {
	session    *Session
	index      *schema.Index
	descending bool
	spans      []index.Span // their memory is reused
	last       spanEntry    // the last entry consumed
	ranking    *ranking     // replaces spans and entries for an index.Ranker
	omitsRows  bool         // only takeEntry is called

	// entries is the latest batch from the snapshot, without the session's writes.
	entries      []spanEntry
	position     int // of the next entry to consume
	batchSize    int
	batchBytes   int
	fetchedCount int
	isExhausted  bool // the snapshot has no entry beyond entries
	// firstRow identifies the first of entries in the trace of the run, or is 0.
	firstRow patch.RowID
	visit    func(key, value []byte) bool

	writeHeads writeHeads // unused with one span
}

// LoopBatchSize is the expectedCount of a loop that may end at any row.
const LoopBatchSize = 64

const (
	minBatchSize     = 4
	defaultBatchSize = 256
	maxBatchBytes    = 16 << 20
)

// Scan starts a query. expectedCount is the number of rows that the caller is likely to take, or 0
// for all of them. If it takes exactly that many, the read set ends at the last one.
func (s *Session) Scan(query *Query, expectedCount int) (*Iterator, error) {
	iterator := s.newIterator(query.Index, query.Descending, expectedCount)
	var err error
	if ranker, isRanker := query.Index.Kind.(index.Ranker); isRanker {
		iterator.ranking, err = s.newRanking(ranker, query, expectedCount)
	} else {
		iterator.spans, err = query.Index.Kind.AppendSpans(iterator.spans[:0], query.Range)
	}
	if err != nil {
		return nil, err
	}
	return iterator, nil
}

func (s *Session) newIterator(source *schema.Index, descending bool, expectedCount int) *Iterator {
	var iterator *Iterator
	if last := len(s.idleIterators) - 1; last >= 0 {
		iterator, s.idleIterators = s.idleIterators[last], s.idleIterators[:last]
	} else {
		iterator = new(Iterator)
		iterator.visit = iterator.appendPair
	}
	iterator.session, iterator.index, iterator.descending = s, source, descending
	iterator.batchSize = defaultBatchSize
	if expectedCount > 0 {
		iterator.batchSize = min(expectedCount, maxBatchSize)
	}
	return iterator
}

// Close lets the session reuse the iterator's memory. Calling it is optional.
func (it *Iterator) Close() {
	session := it.session
	clear(it.entries)
	*it = Iterator{spans: it.spans, entries: it.entries[:0], visit: it.visit}
	session.idleIterators = append(session.idleIterators, it)
}

// Next returns the next row, or nil after the last.
func (it *Iterator) Next() (value.Row, error) {
	if it.ranking != nil {
		return it.readRankedRow()
	}
	session := it.session
	for {
		entry, err := it.takeEntry()
		if err != nil || entry.Key == nil {
			return nil, err
		}
		if entry.Value != nil && !it.index.IsPrimary() {
			return it.readReferencedRow(entry)
		}
		session.lastRow = 0
		if it.firstRow != 0 {
			session.lastRow = it.firstRow + patch.RowID(it.position-1)
		}
		if err := session.chargeRead(len(entry.Value)); err != nil || entry.Value != nil {
			return entry.Value, err
		}
	}
}

func (it *Iterator) readReferencedRow(entry kv.Pair) (value.Row, error) {
	session := it.session
	rowKey, err := appendReferencedKey(session.key[:0], it.index, entry)
	if err != nil {
		return nil, session.AbortCorrupt(err)
	}
	session.key = rowKey
	row, err := session.read(rowKey)
	if err == nil && row == nil {
		err = session.AbortCorrupt(newCorruptEntryError(it.index.Name, entry.Key))
	}
	return row, err
}

// takeEntry merges the snapshot with the session's writes. The entry has a nil Value if the session
// deleted it, and a nil Key at the end.
func (it *Iterator) takeEntry() (kv.Pair, error) {
	if err := it.session.err; err != nil {
		return kv.Pair{}, err
	}
	if it.position == len(it.entries) && !it.isExhausted {
		if err := it.fetchBatch(); err != nil {
			return kv.Pair{}, err
		}
	}
	var entry spanEntry
	if it.position < len(it.entries) {
		entry = it.entries[it.position]
	}
	order := 1 // of the next write, relative to entry
	if it.session.writes != nil {
		entry, order = it.mergeNextWrite(entry)
	}
	if entry.Key != nil {
		it.last = entry
		if order >= 0 {
			it.position++
		}
	}
	return entry.Pair, nil
}

// mergeNextWrite returns the first of stored and the session's writes beyond the last entry consumed. order is negative
// if that is a write before stored, and 0 if it is a write of the same key.
func (it *Iterator) mergeNextWrite(stored spanEntry) (first spanEntry, order int) {
	write, order := it.findFirstWrite(), -1
	if write.Key != nil && stored.Key != nil {
		order = it.compare(write, stored)
	}
	if write.Key == nil || order > 0 {
		return stored, 1
	}
	return write, order
}

// getRemainder returns the part of a span beyond last, and whether it has keys.
func (it *Iterator) getRemainder(spanIndex int, last spanEntry) (kv.Span, bool) {
	remainder := it.spans[spanIndex].Span
	switch {
	case last.Key == nil:
	case it.descending:
		remainder.End = it.getBoundary(spanIndex, last)
	default:
		remainder.Start = it.getBoundary(spanIndex, last)
	}
	return remainder, bytes.Compare(remainder.Start, remainder.End) < 0
}

func (it *Iterator) findNextWrite(spanIndex int) (next kv.Pair) {
	remainder, _ := it.getRemainder(spanIndex, it.last)
	take := func(write kv.Pair) bool {
		if remainder.Contains(write.Key) {
			next = kv.Pair{Key: write.Key, Value: it.session.call.Snapshot.GetClock().ReadValue(write.Key, write.Value)}
		}
		return it.descending && bytes.Equal(write.Key, remainder.End)
	}
	if it.descending {
		it.session.writes.Descend(kv.Pair{Key: remainder.End}, take)
	} else {
		it.session.writes.Ascend(kv.Pair{Key: remainder.Start}, take)
	}
	return next
}

// fetchBatch reads the next entries, and prefetches their rows. After the first batch, sizes grow
// geometrically, which bounds both the round trips and the range recorded beyond the last row taken.
func (it *Iterator) fetchBatch() error {
	session := it.session
	clear(it.entries)
	it.entries, it.position, it.batchBytes, it.isExhausted = it.entries[:0], 0, 0, true
	session.call.Recorder.MarkKeys(it.firstRow) // this batch starts at the last key of the previous batch
	it.firstRow = 0
	if err := it.scanBatch(); err != nil {
		return session.Abort(err)
	}
	if len(it.entries) == 0 {
		return session.chargeRead(0)
	}
	it.fetchedCount += len(it.entries)
	it.batchSize = min(max(it.fetchedCount, minBatchSize), maxBatchSize)
	if it.omitsRows {
		return nil
	}
	if it.index.IsPrimary() {
		it.traceBatch()
		return nil
	}
	session.referenced.Reset()
	for _, entry := range it.entries {
		extended, err := appendReferencedKey(session.referenced.buffer, it.index, entry.Pair)
		if err != nil {
			return session.AbortCorrupt(err)
		}
		session.referenced.add(extended)
	}
	session.addMarkerKeys(&session.referenced, it.index.Table, session.referenced.keys)
	return session.prefetchKeys(session.referenced.keys)
}

// traceBatch leaves a batch that is merged from several scans untraced.
func (it *Iterator) traceBatch() {
	if len(it.spans) != 1 {
		return
	}
	flags := patch.KeysUnused
	if it.descending {
		flags |= patch.Reverse
	}
	if !it.isExhausted {
		flags |= patch.Limited
	}
	it.firstRow = it.session.call.Recorder.AddRead(len(it.entries), flags)
}

// scanBatch passes the snapshot's next entries to appendEntry, until that returns false.
func (it *Iterator) scanBatch() error {
	if len(it.spans) != 1 {
		return it.mergeBatch()
	}
	if remainder, hasKeys := it.getRemainder(0, it.last); hasKeys {
		return it.session.call.Snapshot.Scan(remainder, it.descending, it.batchSize, it.visit)
	}
	return nil
}

func (it *Iterator) appendPair(key, stored []byte) bool {
	return it.appendEntry(spanEntry{Pair: kv.Pair{Key: key, Value: stored}})
}

// appendEntry reports whether the batch has capacity for another entry.
func (it *Iterator) appendEntry(entry spanEntry) bool {
	it.entries = append(it.entries, entry)
	it.batchBytes += len(entry.Value)
	it.isExhausted = len(it.entries) < it.batchSize && it.batchBytes < maxBatchBytes
	return it.isExhausted
}
