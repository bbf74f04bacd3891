package oracleclient

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// maxUnverifiedLead exceeds the interval at which an idle store hears of the oracle. It bounds how long a false timestamp
// makes a store refuse commits.
const maxUnverifiedLead = kv.Timestamp(time.Second / time.Microsecond)

// Clock is what a process has seen of the oracle. Every timestamp that the process requests from now on is
// above these. It is safe for concurrent use, and its zero value has seen nothing.
type Clock struct {
	timestamp atomic.Uint64
	fenced    atomic.Pointer[wire.FencedStamp]
	answered  atomic.Pointer[wire.FencedStamp] // the newest argument of ObserveAnswer
	// endedLagTime is the part of the last unconfirmed time that timestamps had reached when that lag ended. A run that began during the
	// lag may still be in progress.
	endedLagTime atomic.Uint64
}

// ObserveTimestamp takes a timestamp that has been issued.
func (c *Clock) ObserveTimestamp(timestamp kv.Timestamp) {
	for current := c.timestamp.Load(); current < timestamp && !c.timestamp.CompareAndSwap(current, timestamp); {
		current = c.timestamp.Load()
	}
}

// ObserveIfPlausible takes a timestamp that another process claims to have been issued. It reports false, and ignores it,
// if it is more than maxUnverifiedLead above what the oracle itself has reported.
func (c *Clock) ObserveIfPlausible(timestamp kv.Timestamp) bool {
	if timestamp > c.GetTimestamp() && timestamp > c.GetStamp().GetTimestamp()+maxUnverifiedLead {
		return false
	}
	c.ObserveTimestamp(timestamp)
	return true
}

// ObserveStamp takes a stamp from the oracle, which may be nil and must not change.
func (c *Clock) ObserveStamp(stamp *wire.FencedStamp) {
	c.ObserveTimestamp(stamp.GetTimestamp())
	raiseStamp(&c.fenced, stamp)
}

// ObserveAnswer is ObserveStamp for wire.Timestamps.Newest.
func (c *Clock) ObserveAnswer(newest *wire.FencedStamp) {
	if last := c.answered.Load(); last.GetUnconfirmedTime() != 0 && newest.GetTimestamp() > last.Timestamp && newest.UnconfirmedTime == 0 {
		c.endedLagTime.Store(min(last.UnconfirmedTime, newest.Timestamp))
	}
	raiseStamp(&c.answered, newest)
	c.ObserveStamp(newest)
}

func raiseStamp(target *atomic.Pointer[wire.FencedStamp], stamp *wire.FencedStamp) {
	for current := target.Load(); current.GetTimestamp() < stamp.GetTimestamp() && !target.CompareAndSwap(current, stamp); {
		current = target.Load()
	}
}

// GetUnconfirmedTime returns the value of kv.Store.GetUnconfirmedTime.
func (c *Clock) GetUnconfirmedTime() kv.Timestamp {
	return max(c.answered.Load().GetUnconfirmedTime(), c.endedLagTime.Load())
}

// GetSkippedTo returns the wire.FencedStamp.SkippedTo of the newest answer.
func (c *Clock) GetSkippedTo() kv.Timestamp { return c.answered.Load().GetSkippedTo() }

// GetTimestamp returns the newest timestamp.
func (c *Clock) GetTimestamp() kv.Timestamp { return c.timestamp.Load() }

// GetTimestampBefore returns the timestamp that was current duration ago.
func (c *Clock) GetTimestampBefore(duration time.Duration) kv.Timestamp {
	return kv.SubtractDuration(c.GetTimestamp(), duration)
}

// GetStamp returns the newest argument of ObserveStamp, or nil.
func (c *Clock) GetStamp() *wire.FencedStamp { return c.fenced.Load() }

// GetRequiredConfirmation returns the value of wire.Read.RequiredConfirmation for a read at timestamp.
func (c *Clock) GetRequiredConfirmation(timestamp kv.Timestamp) kv.Timestamp {
	if stamp := c.GetStamp(); timestamp <= stamp.GetTimestamp() {
		return min(timestamp, stamp.GetFence())
	}
	return timestamp
}
