package table

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/readset/readset/internal/cluster/kv"
)

// A query with several spans merges their entries by suffix, then by span; see index.Span. One key therefore is a position in
// every span, and serves as the cursor of them all.

// spanEntry is an entry of Iterator.spans[spanIndex]. A nil Key means no entry.
type spanEntry struct {
	kv.Pair
	spanIndex int
}

// findSpan returns the index of the span that contains key, or -1.
func (it *Iterator) findSpan(key []byte) int {
	spanIndex := sort.Search(len(it.spans), func(i int) bool { return bytes.Compare(it.spans[i].Start, key) > 0 }) - 1
	if spanIndex < 0 || !it.spans[spanIndex].Contains(key) {
		return -1
	}
	return spanIndex
}

func (it *Iterator) getSuffix(entry spanEntry) []byte {
	return entry.Key[it.spans[entry.spanIndex].SuffixOffset:]
}

// compare orders entries in the direction of the scan.
func (it *Iterator) compare(a, b spanEntry) int {
	if it.descending {
		a, b = b, a
	}
	return cmp.Or(bytes.Compare(it.getSuffix(a), it.getSuffix(b)), a.spanIndex-b.spanIndex)
}

// getBoundary returns the key that divides a span into the entries up to last, in the direction of the scan, and the rest.
func (it *Iterator) getBoundary(spanIndex int, last spanEntry) []byte {
	span, key := &it.spans[spanIndex], last.Key
	if spanIndex != last.spanIndex {
		key = slices.Concat(span.Start[:span.SuffixOffset], it.getSuffix(last))
	}
	if spanIndex < last.spanIndex || spanIndex == last.spanIndex && !it.descending {
		return kv.GetSuccessor(key)
	}
	return key
}

// estimateShare returns the number of entries that one span is likely to contribute. It grows with the batch, in case one span contributes everything.
func (it *Iterator) estimateShare() int {
	return min(it.batchSize, max(2*it.batchSize/len(it.spans), len(it.entries), minBatchSize))
}

// mergeBatch is scanBatch for any number of spans. It reads one entry at a time, so the read set of each span ends at its
// first entry beyond the batch.
func (it *Iterator) mergeBatch() error {
	var (
		heads []spanEntry // the first unread entry of each span that has one, from last to first
		head  spanEntry
	)
	takeFirst := func(key, stored []byte) bool {
		head.Pair = kv.Pair{Key: key, Value: stored}
		return false
	}
	readHead := func(spanIndex int, last spanEntry) error {
		head = spanEntry{spanIndex: spanIndex}
		remainder, hasKeys := it.getRemainder(spanIndex, last)
		if !hasKeys {
			return nil
		}
		if err := it.session.call.Snapshot.Scan(remainder, it.descending, it.estimateShare(), takeFirst); err != nil || head.Key == nil {
			return err
		}
		heads = it.insertHead(heads, head)
		return nil
	}
	remainders := make([]kv.Span, len(it.spans))
	for spanIndex := range it.spans {
		remainders[spanIndex], _ = it.getRemainder(spanIndex, it.last)
	}
	if len(remainders) > 0 {
		if err := it.session.prefetchRanges(remainders, it.descending, it.estimateShare()); err != nil {
			return err
		}
	}
	for spanIndex := range it.spans {
		if err := readHead(spanIndex, it.last); err != nil {
			return err
		}
	}
	for len(heads) > 0 {
		first := heads[len(heads)-1]
		heads = heads[:len(heads)-1]
		if !it.appendEntry(first) {
			break
		}
		if err := readHead(first.spanIndex, first); err != nil {
			return err
		}
	}
	return nil
}

// insertHead keeps heads sorted from the last entry to the first.
func (it *Iterator) insertHead(heads []spanEntry, head spanEntry) []spanEntry {
	headIndex, _ := slices.BinarySearchFunc(heads, head, func(a, b spanEntry) int { return it.compare(b, a) })
	return slices.Insert(heads, headIndex, head)
}

// writeHeads holds the session's next write in each span, so that an entry costs no seek for every span.
type writeHeads struct {
	entries       []spanEntry // from last to first
	isInitialized bool
	seenKeyCount  int // of Session.writtenKeys
}

// findFirstWrite returns the session's first write beyond the last entry consumed.
func (it *Iterator) findFirstWrite() spanEntry {
	if len(it.spans) == 1 {
		return spanEntry{Pair: it.findNextWrite(0)}
	}
	session, heads := it.session, &it.writeHeads
	if !heads.isInitialized {
		heads.isInitialized, heads.seenKeyCount, session.hasMergedScan = true, len(session.writtenKeys), true
		for spanIndex := range it.spans {
			it.seekWriteHead(spanIndex)
		}
	}
	for _, key := range session.writtenKeys[heads.seenKeyCount:] {
		if spanIndex := it.findSpan(key); spanIndex >= 0 {
			heads.entries = slices.DeleteFunc(heads.entries, func(head spanEntry) bool { return head.spanIndex == spanIndex })
			it.seekWriteHead(spanIndex)
		}
	}
	heads.seenKeyCount = len(session.writtenKeys)
	for len(heads.entries) > 0 {
		first := heads.entries[len(heads.entries)-1]
		if it.last.Key == nil || it.compare(first, it.last) > 0 {
			return first
		}
		heads.entries = heads.entries[:len(heads.entries)-1]
		it.seekWriteHead(first.spanIndex)
	}
	return spanEntry{}
}

// seekWriteHead requires that it.writeHeads has no entry of the span.
func (it *Iterator) seekWriteHead(spanIndex int) {
	if write := it.findNextWrite(spanIndex); write.Key != nil {
		it.writeHeads.entries = it.insertHead(it.writeHeads.entries, spanEntry{write, spanIndex})
	}
}
