package peer

import (
	"sync/atomic"
	"time"
)

// measuredClock advances a timestamp with the monotonic clock, which no step of the time of day affects. So a store that outlasts an
// outage can tell the next oracle how long that was. Its zero value has no timestamp.
type measuredClock struct {
	offset atomic.Uint64 // the timestamp minus host.Host.Now
}

// set takes a timestamp of 0 for none.
func (c *measuredClock) set(timestamp uint64, now time.Duration) {
	c.offset.Store(timestamp - min(timestamp, uint64(now.Microseconds())))
}

func (c *measuredClock) read(now time.Duration) uint64 {
	offset := c.offset.Load()
	if offset == 0 {
		return 0
	}
	return offset + uint64(now.Microseconds())
}

// observeTimestamp keeps the highest measurement, since the first timestamps after an outage can be from before it.
func (t *Table) observeTimestamp() {
	if now := t.config.Host.Now(); t.config.GetTimestamp != nil {
		t.measured.set(max(t.GetMeasuredTime(now), t.config.GetTimestamp()), now)
	}
}

// GetMeasuredTime returns the local store's value for oracle.Settings.MeasuredTime.
func (t *Table) GetMeasuredTime(now time.Duration) uint64 { return t.measured.read(now) }

// GetMeasuredTime returns the peer's value for oracle.Settings.MeasuredTime, as of its last batch and the time since.
func (p *Peer) GetMeasuredTime(now time.Duration) uint64 { return p.measured.read(now) }
