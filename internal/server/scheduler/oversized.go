package scheduler

import (
	"sync/atomic"
	"time"
)

// A run is oversized if its refusal has a function.Error.BackgroundFailure. Each such run fills the process, so the backoff of one
// query does not bound the load of many. Those of one function therefore share a backoff, until one of them has had a result.

// oversizedBackoff is the shared backoff of one function.
type oversizedBackoff struct {
	endTime atomic.Int64 // a time.Duration, or 0 if no run has been oversized since the last reset
}

func (b *oversizedBackoff) recordOversizedRun() { b.endTime.CompareAndSwap(0, 1) }

// reset follows a result of a query that was oversized.
func (b *oversizedBackoff) reset() { b.endTime.Store(0) }

// admitRetry reports whether a query that was oversized may run now. No other then does for delay.
func (b *oversizedBackoff) admitRetry(now, delay time.Duration) bool {
	endTime := b.endTime.Load()
	return endTime == 0 || endTime <= int64(now) && b.endTime.CompareAndSwap(endTime, int64(now+delay))
}
