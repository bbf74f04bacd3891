package client

import (
	"errors"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/protocol"
)

// clockTolerance exceeds the usual time between the readings of two clocks.
const clockTolerance = 10 * time.Millisecond

// maxClockStep bounds a forward step of the time of day that serverClock counts as a suspension. The servers accept request
// ids that far ahead.
const maxClockStep = time.Hour

var errClockStep = errors.New("the machine was suspended, or its clock was set")

// serverClock is the time of day of a connection's server. It dates request ids, since the machine's clock may be wrong.
type serverClock struct {
	// A clock line replaces both fields, with its arrival and its time.
	dialTime    time.Time
	helloMillis int64 // 0 from a server up to release 7038974d
}

// measureStep returns the time since the dial that only the time of day shows.
func (c serverClock) measureStep() time.Duration {
	now := time.Now()
	return max(0, now.Round(0).Sub(c.dialTime.Round(0))-now.Sub(c.dialTime))
}

// isOutdated means that only the hello of a new connection can tell a suspension from a correction of the machine's clock.
func (c serverClock) isOutdated() bool { return c.helloMillis != 0 && c.measureStep() > maxClockStep }

func (c serverClock) newRequestID() string {
	if c.helloMillis == 0 {
		return protocol.NewRequestID()
	}
	return protocol.NewDatedRequestID(time.UnixMilli(c.helloMillis).Add(time.Since(c.dialTime) + c.measureStep()))
}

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
