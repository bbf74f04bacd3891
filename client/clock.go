package client

import (
	"time"

	"github.com/readset/readset/internal/base/host"
)

// clockTolerance exceeds the usual time between the readings of two clocks.
const clockTolerance = 10 * time.Millisecond

// leaseClock is a monotonic clock that also counts the time for which the machine was suspended. Only the time of day shows
// that, so each forward step of the time of day counts too, which can only shorten a lease.
type leaseClock struct {
	host          host.Host
	lastOffset    time.Duration // of the time of day from the monotonic time, or 0
	suspendedTime time.Duration
}

// readMillis is not safe for concurrent use.
func (c *leaseClock) readMillis() int64 {
	now := c.host.Now()
	offset := time.Duration(c.host.WallClock().UnixNano()) - now
	if step := offset - c.lastOffset; step.Abs() > clockTolerance {
		if c.lastOffset != 0 {
			c.suspendedTime += max(0, step)
		}
		c.lastOffset = offset
	}
	return (now + c.suspendedTime).Milliseconds()
}
