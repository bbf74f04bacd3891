package function

import (
	"fmt"
	"time"
)

// RateLimit lets each caller make Count calls of a function at once, and one more after each Period/Count.
type RateLimit struct {
	Count  int
	Period time.Duration
}

// RateLimitOwner is a Function that may declare a RateLimit.
type RateLimitOwner interface {
	// GetRateLimit returns nil if the function declares none.
	GetRateLimit() *RateLimit
}

// GetRateLimit returns the limit of callee, or nil.
func GetRateLimit(callee Function) *RateLimit {
	if owner, isOwner := callee.(RateLimitOwner); isOwner {
		return owner.GetRateLimit()
	}
	return nil
}

// Verify returns an error for a field that is out of range.
func (l *RateLimit) Verify() error {
	const maxPeriod = 366 * 24 * time.Hour
	if l.Count < 1 || l.Period < time.Millisecond || l.Period > maxPeriod || int64(l.Count) > l.Period.Microseconds() {
		return fmt.Errorf("a rate limit needs a period from 1 ms to a year, and from 1 call in that period to 1,000,000 a second, got %d in %v", l.Count, l.Period)
	}
	return nil
}
