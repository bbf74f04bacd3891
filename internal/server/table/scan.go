package table

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// Query selects the rows whose first index fields equal Equal and whose next field is within the
// bounds.
type Query struct {
	Index        *schema.Index
	Equal        []value.Value
	Lower, Upper Bound
	Descending   bool
}

// BoundKind says whether a Bound includes its value.
type BoundKind uint8

// The kinds of bound.
const (
	Unbounded BoundKind = iota
	Inclusive
	Exclusive
)

// Bound is one end of a range.
type Bound struct {
	Kind  BoundKind
	Value value.Value
}

// Iterator yields the rows of a Query in index order. It sees the session's writes, also those made
// between calls of Next: a row that a write moves ahead of the iterator is yielded again.
type Iterator struct {
	session    *Session
	index      *schema.Index
	descending bool
	span       kv.Span // its memory is reused
	lastKey    []byte  // of the last entry consumed, or nil

	// entries is the latest batch from the snapshot, without the session's writes.
	entries      []kv.Pair
	position     int // of the next entry to consume
	batchSize    int
	batchBytes   int
	fetchedCount int
	isExhausted  bool // the snapshot has no entry beyond entries
	visit        func(key, value []byte) bool
}

// LoopBatchSize is the expectedCount of a loop that may end at any row.
const LoopBatchSize = 64

const (
	defaultBatchSize = 256
	maxBatchBytes    = 16 << 20
)

// Scan starts a query. expectedCount is the number of rows that the caller is likely to take, or 0
// for all of them. If it takes exactly that many, the read set ends at the last one.
func (s *Session) Scan(query *Query, expectedCount int) (*Iterator, error) {
	var iterator *Iterator
	if last := len(s.idleIterators) - 1; last >= 0 {
		iterator, s.idleIterators = s.idleIterators[last], s.idleIterators[:last]
	} else {
		iterator = new(Iterator)
		iterator.visit = iterator.appendEntry
	}
	iterator.session, iterator.index, iterator.descending = s, query.Index, query.Descending
	iterator.batchSize = defaultBatchSize
	if expectedCount > 0 {
		iterator.batchSize = min(expectedCount, maxBatchSize)
	}
	var err error
	if iterator.span.Start, err = query.appendBoundary(iterator.span.Start[:0], query.Lower, query.Lower.Kind == Exclusive); err != nil {
		return nil, err
	}
	if iterator.span.End, err = query.appendBoundary(iterator.span.End[:0], query.Upper, query.Upper.Kind != Exclusive); err != nil {
		return nil, err
	}
	return iterator, nil
}

// appendBoundary returns the key before or after all keys that match q.Equal and the bound's value.
func (q *Query) appendBoundary(dst []byte, bound Bound, isAfter bool) ([]byte, error) {
	dst, err := appendKeyPrefix(dst, q.Index, q.Equal)
	if err != nil {
		return nil, err
	}
	if bound.Kind != Unbounded {
		if !isValidComponent(q.Index, len(q.Equal), bound.Value) {
			return nil, newComponentError(q.Index, len(q.Equal), bound.Value)
		}
		dst = bound.Value.AppendKey(dst)
	}
	if isAfter { // kv.GetPrefixEnd, in place
		for dst[len(dst)-1] == 0xff {
			dst = dst[:len(dst)-1]
		}
		dst[len(dst)-1]++
	}
	return dst, checkKeySize(q.Index, dst)
}

// Close lets the session reuse the iterator's memory. Calling it is optional.
func (it *Iterator) Close() {
	session := it.session
	clear(it.entries)
	*it = Iterator{span: it.span, entries: it.entries[:0], visit: it.visit}
	session.idleIterators = append(session.idleIterators, it)
}

// Next returns the next row, or nil after the last.
func (it *Iterator) Next() (value.Row, error) {
	session := it.session
	for {
		entry, err := it.takeEntry()
		if err != nil || entry.Key == nil {
			return nil, err
		}
		if entry.Value != nil && !it.index.IsPrimary() {
			return it.readReferencedRow(entry)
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
	var entry kv.Pair
	if it.position < len(it.entries) {
		entry = it.entries[it.position]
	}
	order := 1 // of the next write, relative to entry
	if write := it.findNextWrite(); write.Key != nil {
		if order = -1; entry.Key != nil {
			order = it.compare(write.Key, entry.Key)
		}
		if order <= 0 {
			entry = write
		}
	}
	if entry.Key != nil {
		it.lastKey = entry.Key
		if order >= 0 {
			it.position++
		}
	}
	return entry, nil
}

// compare orders keys in the direction of the scan.
func (it *Iterator) compare(a, b []byte) int {
	if it.descending {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// getRemainder returns the part of the span beyond the last entry consumed, and whether it has keys.
func (it *Iterator) getRemainder() (kv.Span, bool) {
	remainder := it.span
	switch {
	case it.lastKey == nil:
	case it.descending:
		remainder.End = it.lastKey
	default:
		remainder.Start = kv.GetSuccessor(it.lastKey)
	}
	return remainder, bytes.Compare(remainder.Start, remainder.End) < 0
}

func (it *Iterator) findNextWrite() (next kv.Pair) {
	writes := it.session.writes
	if writes == nil {
		return next
	}
	remainder, _ := it.getRemainder()
	take := func(write kv.Pair) bool {
		if remainder.Contains(write.Key) {
			next = write
		}
		return it.descending && bytes.Equal(write.Key, remainder.End)
	}
	if it.descending {
		writes.Descend(kv.Pair{Key: remainder.End}, take)
	} else {
		writes.Ascend(kv.Pair{Key: remainder.Start}, take)
	}
	return next
}

// fetchBatch reads the next entries, and prefetches their rows. After the first batch, sizes grow
// geometrically, which bounds both the round trips and the range recorded beyond the last row taken.
func (it *Iterator) fetchBatch() error {
	session := it.session
	clear(it.entries)
	it.entries, it.position, it.batchBytes, it.isExhausted = it.entries[:0], 0, 0, true
	remainder, hasKeys := it.getRemainder()
	if !hasKeys {
		return nil
	}
	if err := session.call.Snapshot.Scan(remainder, it.descending, it.batchSize, it.visit); err != nil {
		return session.Abort(err)
	}
	if len(it.entries) == 0 {
		return session.chargeRead(0)
	}
	it.fetchedCount += len(it.entries)
	it.batchSize = min(max(it.fetchedCount, 4), maxBatchSize)
	if it.index.IsPrimary() {
		return nil
	}
	session.referenced.Reset()
	for _, entry := range it.entries {
		extended, err := appendReferencedKey(session.referenced.buffer, it.index, entry)
		if err != nil {
			return session.AbortCorrupt(err)
		}
		session.referenced.add(extended)
	}
	return session.prefetchKeys(session.referenced.keys)
}

func (it *Iterator) appendEntry(key, stored []byte) bool {
	it.entries = append(it.entries, kv.Pair{Key: key, Value: stored})
	it.batchBytes += len(stored)
	it.isExhausted = len(it.entries) < it.batchSize && it.batchBytes < maxBatchBytes
	return it.isExhausted
}
