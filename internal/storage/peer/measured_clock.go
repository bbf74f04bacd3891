package peer

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

// maxStampGap exceeds the interval at which an idle store hears of the oracle.
const maxStampGap = 2 * time.Second

// measuredClock advances a timestamp with the monotonic clock, which no step of the time of day affects. So a store that outlasts an
// outage can tell the next oracle how long that was. Its zero value has no timestamp.
type measuredClock struct {
	offset     atomic.Uint64 // the timestamp minus host.Host.Now
	updateTime atomic.Int64  // the host.Host.Now of the last call of set
}

// set takes a timestamp of 0 for none.
func (c *measuredClock) set(timestamp uint64, now time.Duration) {
	c.offset.Store(timestamp - min(timestamp, uint64(now.Microseconds())))
	c.updateTime.Store(int64(now))
}

func (c *measuredClock) read(now time.Duration) uint64 {
	offset := c.offset.Load()
	if offset == 0 {
		return 0
	}
	return offset + uint64(now.Microseconds())
}

// stampSeries follows the arrival of stamps that agree with the time of day, or are ahead of it.
type stampSeries struct {
	lastTimestamp       uint64
	startTime, lastTime time.Duration
}

// addStamp reports whether stamp is new, and such stamps have arrived without a gap for maxStampGap. An earlier stamp of a series may
// be from before a pause of this process, or from before an outage.
func (s *stampSeries) addStamp(stamp *wire.FencedStamp, now time.Duration) (isCurrent bool) {
	if stamp.GetTimestamp() == s.lastTimestamp {
		return false
	}
	if s.lastTimestamp == 0 || now-s.lastTime > maxStampGap || stamp.UnconfirmedTime != 0 {
		s.startTime = now
	}
	s.lastTimestamp, s.lastTime = stamp.Timestamp, now
	return now-s.startTime >= maxStampGap
}

// observeTimestamp lets only a current stamp lower the measurement. Timestamps fall behind it after the clocks were set back, and the
// oracle would follow a later step as far as that difference.
func (t *Table) observeTimestamp() {
	if t.config.GetStamp == nil {
		return
	}
	now, stamp := t.config.Host.Now(), t.config.GetStamp()
	if t.stamps.addStamp(stamp, now) {
		t.measured.set(stamp.Timestamp, now)
		t.currentStampTime.Store(int64(now))
	} else {
		t.measured.set(max(t.GetMeasuredTime(now), stamp.GetTimestamp()), now)
	}
}

// GetMeasuredTime returns the local store's value for oracle.Settings.MeasuredTime.
func (t *Table) GetMeasuredTime(now time.Duration) uint64 { return t.measured.read(now) }

// GetPeerMeasuredTime returns the value of p for oracle.Settings.MeasuredTime, as of its last batch and the time since. It returns 0 if
// the local store has had a current stamp since that batch.
func (t *Table) GetPeerMeasuredTime(p *Peer, now time.Duration) uint64 {
	if p.measured.updateTime.Load() < t.currentStampTime.Load() {
		return 0
	}
	return p.measured.read(now)
}
