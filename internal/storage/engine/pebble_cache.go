package engine

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/readset/readset/internal/base/process"
)

// blockCache is Pebble's cache, which shrinks while the process needs its memory.
type blockCache struct {
	cache             *pebble.Cache
	capacityBytes     int    // of blocks, beside the two memory tables that Pebble charges to cache
	release           func() // ends the reservation by which cache has shrunk
	removeFromProcess func()
}

func newBlockCache(sizeBytes int64) *blockCache {
	c := &blockCache{cache: pebble.NewCache(sizeBytes), capacityBytes: int(sizeBytes - 2*memoryTableBytes), release: func() {}}
	c.removeFromProcess = process.AddCache(c, c.capacityBytes)
	return c
}

// GetUsedBytes implements process.Cache.
func (c *blockCache) GetUsedBytes() int { return int(c.cache.Size()) }

// SetLimitBytes implements process.Cache.
func (c *blockCache) SetLimitBytes(limitBytes int) {
	c.release()
	c.release = c.cache.Reserve(c.capacityBytes - limitBytes)
}

func (c *blockCache) close() error {
	c.removeFromProcess()
	c.release()
	c.cache.Unref()
	return nil
}
