package scheduler

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/fifo"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/cache"
)

// stallDelay is three of the periods at which storage advances an idle frontier.
const stallDelay = 300 * time.Millisecond

// stallDetector finds the keys whose frontier has stopped, as in a region without a majority. The runs that
// wait for storage are limited in number, so those of such keys are parked instead. A frontier that lags but
// advances is not stalled, or its uncached keys would never be read. See journal/lost-regions.md.
type stallDetector struct {
	store kv.Store
	cache *cache.Cache

	samples fifo.Queue[kv.Frontier]     // one per monitorPeriod
	earlier atomic.Pointer[kv.Frontier] // from at least stallDelay ago; nil until then
}

// sampleFrontier is called by one task, every monitorPeriod.
func (d *stallDetector) sampleFrontier() {
	if d.samples.Push(d.cache.GetFrontier()); d.samples.GetLength() > int(stallDelay/monitorPeriod) {
		d.earlier.Store(new(d.samples.Pop()))
	}
}

// isStalled returns true only if the frontier of key is below the newest stamp, which a query can then wait for.
func (d *stallDetector) isStalled(key kv.Span) bool {
	earlier, resolved := d.earlier.Load(), d.cache.GetFrontier().Get(key)
	return earlier != nil && resolved <= (*earlier).Get(key) && resolved < d.store.GetNewestStamp().Timestamp
}
