package cache

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
)

// fetchTable holds the intents whose values are on their way. The frontier of each key stays below its first.
type fetchTable struct {
	hashSeed uint64
	// published is immutable, since frontiers share it.
	published *fetchIndex
	added     []*pendingFetch
	isChanged bool
}

type pendingFetch struct {
	key       []byte
	timestamp kv.Timestamp
	hash      uint64
	startTime time.Duration
	hasEnded  bool // read only by the table
}

type fetchIndex struct {
	fetches []*pendingFetch // by key, then timestamp
	// filter has a bit for each hash, so that most lookups of a point search nothing.
	filter         []uint64
	hashSeed       uint64
	firstTimestamp kv.Timestamp
}

func compareFetches(a, b *pendingFetch) int {
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.timestamp, b.timestamp))
}

func (t *fetchTable) add(intent kv.Intent, hash uint64, now time.Duration) {
	t.added, t.isChanged = append(t.added, &pendingFetch{key: intent.Key, timestamp: intent.Stamp.Timestamp, hash: hash, startTime: now}), true
}

// remove ends a fetch of an earlier update, and returns when it began.
func (t *fetchTable) remove(intent kv.Intent) time.Duration {
	fetches := t.published.fetches
	index, _ := slices.BinarySearchFunc(fetches, &pendingFetch{key: intent.Key, timestamp: intent.Stamp.Timestamp}, compareFetches)
	fetches[index].hasEnded, t.isChanged = true, true
	return fetches[index].startTime
}

// applyTo returns delivered with the keys of the table held back.
func (t *fetchTable) applyTo(delivered kv.Frontier) kv.Frontier {
	if t.isChanged {
		t.published, t.isChanged = t.buildIndex(), false
	}
	if t.published == nil {
		return delivered
	}
	return &fetchFrontier{delivered, t.published, min(delivered.GetMinimum(), t.published.firstTimestamp-1)}
}

func (t *fetchTable) buildIndex() *fetchIndex {
	var previous []*pendingFetch
	if t.published != nil {
		previous = t.published.fetches
	}
	count := len(previous) + len(t.added)
	index := &fetchIndex{
		fetches: make([]*pendingFetch, 0, count), filter: make([]uint64, 1<<bits.Len(uint(count))), hashSeed: t.hashSeed, firstTimestamp: noLimit,
	}
	slices.SortFunc(t.added, compareFetches)
	for _, added := range t.added {
		position, _ := slices.BinarySearchFunc(previous, added, compareFetches)
		index.appendFetches(previous[:position]...)
		index.appendFetches(added)
		previous = previous[position:]
	}
	index.appendFetches(previous...)
	clear(t.added)
	if t.added = t.added[:0]; len(index.fetches) == 0 {
		return nil
	}
	return index
}

func (i *fetchIndex) appendFetches(fetches ...*pendingFetch) {
	for _, fetch := range fetches {
		if !fetch.hasEnded {
			word, mask := i.locateBit(fetch.hash)
			*word |= mask
			i.fetches, i.firstTimestamp = append(i.fetches, fetch), min(i.firstTimestamp, fetch.timestamp)
		}
	}
}

func (i *fetchIndex) locateBit(hash uint64) (word *uint64, mask uint64) {
	return &i.filter[hash/64&uint64(len(i.filter)-1)], 1 << (hash % 64)
}

// findFirst returns the lowest timestamp of the fetches in span, or noLimit. It stops at one at or below threshold.
func (i *fetchIndex) findFirst(span kv.Span, threshold kv.Timestamp) kv.Timestamp {
	if span.IsPoint() {
		if word, mask := i.locateBit(xxh3.HashSeed(span.Start, i.hashSeed)); *word&mask == 0 {
			return noLimit
		}
	}
	first := noLimit
	index, _ := slices.BinarySearchFunc(i.fetches, span.Start, func(fetch *pendingFetch, key []byte) int { return bytes.Compare(fetch.key, key) })
	for ; index < len(i.fetches) && first > threshold && span.Contains(i.fetches[index].key); index++ {
		if first = min(first, i.fetches[index].timestamp); span.IsPoint() {
			break
		}
	}
	return first
}

// fetchFrontier is delivered, except on the keys of fetches.
type fetchFrontier struct {
	delivered kv.Frontier
	fetches   *fetchIndex
	minimum   kv.Timestamp
}

func (f *fetchFrontier) Get(span kv.Span) kv.Timestamp {
	return min(f.delivered.Get(span), f.fetches.findFirst(span, 0)-1)
}

func (f *fetchFrontier) IsResolved(span kv.Span, timestamp kv.Timestamp) bool {
	return timestamp <= f.minimum || f.fetches.findFirst(span, timestamp) > timestamp && f.delivered.IsResolved(span, timestamp)
}

func (f *fetchFrontier) GetMinimum() kv.Timestamp { return f.minimum }

func (f *fetchFrontier) DescribeHolder(span kv.Span) string {
	if delivered := f.delivered.Get(span); f.Get(span) < delivered {
		return "a transaction whose outcome is not known yet"
	}
	return f.delivered.DescribeHolder(span)
}
