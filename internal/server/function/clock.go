package function

import (
	"cmp"
	"math"

	"github.com/readset/readset/internal/cluster/kv"
)

// Clock is the time of a run, and the part of its read set that is not keys. While those keys stay unchanged, the run has the
// same outcome at every timestamp from Timestamp up to ValidUntil.
type Clock struct {
	Timestamp kv.Timestamp
	// ValidUntil is the first timestamp at which the outcome may differ, or 0 if there is none.
	ValidUntil kv.Timestamp
	// AwaitsInstant means that the run has asked about an instant that is yet to come. Otherwise only expiries limit ValidUntil.
	AwaitsInstant bool
	// stoppedTime and stoppedUntil are 0, or the results of a StoppedTimeSource.
	stoppedTime, stoppedUntil kv.Timestamp
}

// StoppedTimeSource is a store for an app's tests, whose time stands still while its timestamps rise.
type StoppedTimeSource interface {
	// GetStoppedTime returns the time at a timestamp, which is not above it, and a higher timestamp below which the time is the same.
	GetStoppedTime(at kv.Timestamp) (stoppedTime, stoppedUntil kv.Timestamp)
}

// NewClock returns the clock of a run at timestamp. source is nil except in an app's tests.
func NewClock(timestamp kv.Timestamp, source StoppedTimeSource) Clock {
	clock := Clock{Timestamp: timestamp}
	if source != nil {
		clock.stoppedTime, clock.stoppedUntil = source.GetStoppedTime(timestamp)
	}
	return clock
}

// GetTime returns the time with which instants are compared. It is Timestamp, unless a StoppedTimeSource says otherwise.
func (c *Clock) GetTime() kv.Timestamp { return cmp.Or(c.stoppedTime, c.Timestamp) }

// limitByInstant ends the validity when the time may reach instant, which is above it.
func (c *Clock) limitByInstant(instant kv.Timestamp) { c.LimitValidity(max(instant, c.stoppedUntil)) }

// maxTimestamp is above every timestamp that the oracle issues.
const maxTimestamp = 1 << 53

// ConvertMillis returns the first timestamp at or after a time in epoch milliseconds, which must not be NaN. The result is never 0.
func ConvertMillis(timeMillis float64) kv.Timestamp {
	return kv.Timestamp(max(1, min(math.Ceil(timeMillis*1000), maxTimestamp)))
}

// LimitValidity lowers ValidUntil to validUntil, unless that is 0.
func (c *Clock) LimitValidity(validUntil kv.Timestamp) {
	c.ValidUntil = min(cmp.Or(c.ValidUntil, validUntil), cmp.Or(validUntil, c.ValidUntil))
}

// AddDependencies makes the run depend on the time in every way that the run with the clock other does.
func (c *Clock) AddDependencies(other Clock) {
	c.LimitValidity(other.ValidUntil)
	c.AwaitsInstant = c.AwaitsInstant || other.AwaitsInstant
}

// IsPast reports whether the clock has reached instant.
func (c *Clock) IsPast(instant kv.Timestamp) bool {
	isPast := instant <= c.GetTime()
	if !isPast {
		c.limitByInstant(instant)
		c.AwaitsInstant = true
	}
	return isPast
}

// RoundDown returns the clock's last multiple of granularity, which is in microseconds and above 0.
func (c *Clock) RoundDown(granularity kv.Timestamp) kv.Timestamp {
	rounded := c.GetTime() - c.GetTime()%granularity
	c.limitByInstant(rounded + granularity)
	c.AwaitsInstant = true
	return rounded
}

// ReadValue returns the content of the stored value of key, or nil if it has expired.
func (c *Clock) ReadValue(key, stored []byte) []byte {
	content, expiry := kv.SplitExpiry(key, stored)
	if expiry != 0 && expiry <= c.GetTime() {
		return nil
	}
	if expiry != 0 {
		c.limitByInstant(expiry)
	}
	return content
}
