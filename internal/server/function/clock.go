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
}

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
	isPast := instant <= c.Timestamp
	if !isPast {
		c.LimitValidity(instant)
		c.AwaitsInstant = true
	}
	return isPast
}

// RoundDown returns the clock's last multiple of granularity, which is in microseconds and above 0.
func (c *Clock) RoundDown(granularity kv.Timestamp) kv.Timestamp {
	rounded := c.Timestamp - c.Timestamp%granularity
	c.LimitValidity(rounded + granularity)
	c.AwaitsInstant = true
	return rounded
}

// ReadValue returns the content of the stored value of key, or nil if it has expired.
func (c *Clock) ReadValue(key, stored []byte) []byte {
	content, expiry := kv.SplitExpiry(key, stored)
	if expiry != 0 && expiry <= c.Timestamp {
		return nil
	}
	if expiry != 0 {
		c.LimitValidity(expiry)
	}
	return content
}
