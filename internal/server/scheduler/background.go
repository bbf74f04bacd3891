package scheduler

import (
	"sync/atomic"
	"time"
)

const (
	minBackgroundBlockedCount = 16
	maxBackgroundBlockedCount = 128
	backgroundLimitIncrement  = 8
	// slowRerunDelay is measured from a commit's arrival to the end of the re-run.
	slowRerunDelay = 50 * time.Millisecond
)

// backgroundLimiter chooses the number of blocked runs at which background causes are suspended.
// The first runs of a mass reconnect share every queue, here and in storage, with re-runs and
// commits, so the limit falls while most re-runs are slow. A re-run that waits for a stalled region
// gives no sample meanwhile. See journal/admission-control.md.
type backgroundLimiter struct {
	reduction            atomic.Int64 // below maxBackgroundBlockedCount
	fastCount, slowCount atomic.Int64 // since the last adjustment
}

func (l *backgroundLimiter) getLimit() int {
	return maxBackgroundBlockedCount - int(l.reduction.Load())
}

func (l *backgroundLimiter) recordRerun(delay time.Duration) {
	if delay > slowRerunDelay {
		l.slowCount.Add(1)
	} else {
		l.fastCount.Add(1)
	}
}

// adjustLimit is called by one task, every monitorPeriod.
func (l *backgroundLimiter) adjustLimit() {
	limit := min(l.getLimit()+backgroundLimitIncrement, maxBackgroundBlockedCount)
	if l.slowCount.Swap(0) > l.fastCount.Swap(0) {
		limit = max(l.getLimit()/2, minBackgroundBlockedCount)
	}
	l.reduction.Store(int64(maxBackgroundBlockedCount - limit))
}
