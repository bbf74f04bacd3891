package scheduler

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/kv"
)

// stampedEntry is immutable, and serves only the refreshes that involve one timestamp.
type stampedEntry interface {
	getByteCount() int
	getTimestamp() kv.Timestamp
}

// stampedCache maps hashes to entries. New entries go to the current generation. Once that is full or old, it replaces the
// previous generation. A hit there moves the entry to the current generation, so entries that serve a single query never
// displace one that a herd is using.
type stampedCache[Entry stampedEntry] struct {
	limitBytes  int64
	generations atomic.Pointer[generationPair]
}

type generationPair struct{ current, previous *generation }

type generation struct {
	entries        sync.Map
	usedBytes      atomic.Int64
	firstTimestamp atomic.Uint64 // of the first entry, or 0
}

func (c *stampedCache[Entry]) initialize(limitBytes int) {
	c.limitBytes = int64(limitBytes)
	c.generations.Store(&generationPair{new(generation), new(generation)})
}

// loadEntry returns the zero Entry if there is none.
func (c *stampedCache[Entry]) loadEntry(hash uint64) (entry Entry) {
	generations := c.generations.Load()
	if found, exists := generations.current.entries.Load(hash); exists {
		return found.(Entry)
	}
	if found, exists := generations.previous.entries.Load(hash); exists {
		entry = found.(Entry)
		c.storeEntry(hash, entry)
	}
	return entry
}

// storeEntry does nothing if entry is larger than a generation.
func (c *stampedCache[Entry]) storeEntry(hash uint64, entry Entry) {
	byteCount, generationBytes := int64(entry.getByteCount()), c.limitBytes/2
	for byteCount <= generationBytes {
		generations := c.generations.Load()
		if generations.current.usedBytes.Add(byteCount) <= generationBytes {
			generations.current.firstTimestamp.CompareAndSwap(0, entry.getTimestamp())
			generations.current.entries.Store(hash, entry)
			return
		}
		c.startGeneration(generations)
	}
}

// startGeneration does nothing if another caller has replaced expected.
func (c *stampedCache[Entry]) startGeneration(expected *generationPair) {
	c.generations.CompareAndSwap(expected, &generationPair{new(generation), expected.current})
}

// removeEntriesBelow frees, over several calls, the entries of timestamps that refreshes no longer choose.
func (c *stampedCache[Entry]) removeEntriesBelow(timestamp kv.Timestamp) {
	generations := c.generations.Load()
	// An empty generation has the age of its predecessor.
	firstTimestamp := cmp.Or(generations.current.firstTimestamp.Load(), generations.previous.firstTimestamp.Load())
	if firstTimestamp != 0 && firstTimestamp < timestamp {
		c.startGeneration(generations)
	}
}
