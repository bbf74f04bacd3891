package gateway

import (
	"sync/atomic"
	"time"
)

// maxUnreportedClockStep is far below the shortest useful retention of requests.
const maxUnreportedClockStep = 2 * time.Second

// clockMonitor detects steps of the time of day. Clients extrapolate that time to date their request ids, so after a step they need
// it again.
type clockMonitor struct {
	getWallClock func() time.Time
	stepCount    atomic.Uint32
	origin       time.Time // the time of day at monotonic time 0, as of the last step; only detectStep uses it
}

// detectStep takes the monotonic time. Its calls must not overlap.
func (m *clockMonitor) detectStep(now time.Duration) {
	if origin := m.getWallClock().Round(0).Add(-now); origin.Sub(m.origin).Abs() > maxUnreportedClockStep {
		m.origin = origin
		m.stepCount.Add(1)
	}
}

// takeWallClockMillis returns the time of day for the client. The caller holds the mutex.
func (c *connection) takeWallClockMillis() int64 {
	c.clockStepCount = c.gateway.clock.stepCount.Load() // first, so that a concurrent step is reported again
	return c.gateway.clock.getWallClock().UnixMilli()
}
