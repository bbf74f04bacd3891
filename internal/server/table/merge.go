package table

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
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
	return slices.IndexFunc(it.spans, func(span index.Span) bool { return span.Contains(key) })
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
		headIndex, _ := slices.BinarySearchFunc(heads, head, func(a, b spanEntry) int { return it.compare(b, a) })
		heads = slices.Insert(heads, headIndex, head)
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
