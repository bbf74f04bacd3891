package cache

import "bytes"

// A collection takes a cache miss for each live allocation, and the entries of points would be a third of a server's. So the idle
// sweep copies the entries of a shard into one block. A reader keeps an old block alive, as it does an old entry.
// See journal/collector-cost.md.
const (
	// maxPackedEntryBytes excludes the entries that cost more to copy than to mark.
	maxPackedEntryBytes = 2 << 10
	// A shard is packed again when it has changed by its block's size over blockChangeDivisor, and by minChangedBytes. That
	// bounds both the unused part of a block, and the bytes copied for each byte written.
	blockChangeDivisor = 4
	minChangedBytes    = 8 << 10
	// maxPackedShardCount bounds one step of the sweep, since all shards become due together.
	maxPackedShardCount = 16
)

// blockUsage describes the block of one shard.
type blockUsage struct {
	byteCount    int
	changedBytes int // of the entries that were added or removed since the block was made
}

func (b *blockUsage) recordChange(e entry) {
	if len(e) <= maxPackedEntryBytes {
		b.changedBytes += len(e)
	}
}

func (b *blockUsage) needsPacking() bool {
	return b.changedBytes >= max(b.byteCount/blockChangeDivisor, minChangedBytes)
}

// packShard requires Cache.mutex.
func (t *pointTable) packShard(shard uint64) {
	slots, entries := t.getSlots(shard), make([][]byte, 0, t.usedCounts[shard])
	packed := make([]*slot, 0, t.usedCounts[shard])
	for index := range slots {
		if e := slots[index].entry.load(); e != nil && len(e) <= maxPackedEntryBytes {
			entries, packed = append(entries, e), append(packed, &slots[index])
		}
	}
	block := bytes.Join(entries, nil)
	t.blocks[shard] = blockUsage{byteCount: len(block)}
	for index, target := range packed {
		target.entry.store(block)
		block = block[len(entries[index]):]
	}
}

// packShards packs up to maxPackedShardCount of the shards that are due, those with the most changes first.
func (c *Cache) packShards() {
	for range maxPackedShardCount {
		c.mutex.Lock()
		shard, isDue := c.points.findShardToPack()
		c.mutex.Unlock()
		if !isDue {
			return
		}
		c.points.prefetchKeys(shard)
		c.mutex.Lock()
		c.points.packShard(shard)
		c.mutex.Unlock()
	}
}

// findShardToPack requires Cache.mutex.
func (t *pointTable) findShardToPack() (shard uint64, isDue bool) {
	for index := range t.blocks {
		if block := &t.blocks[index]; block.needsPacking() && (!isDue || block.changedBytes > t.blocks[shard].changedBytes) {
			shard, isDue = uint64(index), true
		}
	}
	return shard, isDue
}
