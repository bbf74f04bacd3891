package kvclient

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// estimatePeriod is the least time for which a stamp counts after a later one has arrived.
const estimatePeriod = time.Second

// timeEstimate advances recent timestamps with the monotonic clock. It takes the highest result of two periods, since a process that
// resumes after a pause first receives stamps from before it. Older stamps do not count, since timestamps may have stood still.
type timeEstimate struct {
	// Each offset is a timestamp minus the host.Host.Now of its arrival, or 0.
	offset       atomic.Uint64 // the highest of this period and the last
	periodOffset kv.Timestamp  // the highest of this period
	periodEnd    time.Duration
}

// addTimestamp must not run concurrently with itself.
func (e *timeEstimate) addTimestamp(timestamp kv.Timestamp, now time.Duration) {
	offset, highest := kv.SubtractDuration(timestamp, now), e.offset.Load()
	if now >= e.periodEnd {
		highest, e.periodOffset, e.periodEnd = e.periodOffset, 0, now+estimatePeriod
	}
	e.periodOffset = max(e.periodOffset, offset)
	e.offset.Store(max(highest, offset))
}

// getTime returns 0 before the first timestamp.
func (e *timeEstimate) getTime(now time.Duration) kv.Timestamp {
	offset := e.offset.Load()
	if offset == 0 {
		return 0
	}
	return offset + kv.Timestamp(now.Microseconds())
}
