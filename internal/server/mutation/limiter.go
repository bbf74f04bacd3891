package mutation

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/server/function"
)

const (
	// MaxConcurrentCount limits the mutations in progress on one server.
	MaxConcurrentCount = 8192
	// restingConcurrentCount is the limit while fewer than half as many run. It bounds a sudden burst,
	// which arrives before any of its commits can be seen to be slow.
	restingConcurrentCount = 1024
	minConcurrentCount     = 128

	limiterWindow  = 100 * time.Millisecond
	slowCommitTime = 200 * time.Millisecond
	// minSlowWindowCount exceeds the burst of slow commits that follows a leader change.
	minSlowWindowCount = 3
)

// limiter bounds the mutations in progress, and so their queueing in storage. A commit holds its
// keys' frontiers while it waits, so that queueing would also delay pushes.
//
// When most commits stay slow, the limit drops to the number that complete in one window, which by
// Little's law brings their latency to about one window. Otherwise it grows with demand. Only commits that
// succeed are measured, so a region without a majority does not lower the limit for the others.
type limiter struct {
	mutex                sync.Mutex
	limit, runningCount  int
	windowStart          time.Duration
	fastCount, slowCount int // commits in this window
	slowWindowCount      int // since the last window with mostly fast commits
}

// acquire returns a retryable *function.Error at the limit. Otherwise it adds count, which is 0 to
// only check, or 1 for a mutation that the caller must release.
func (l *limiter) acquire(now time.Duration, count int) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceWindow(now)
	if l.runningCount >= l.limit {
		return function.NewError(function.CodeOverloaded, "server is running its current limit of %d mutations", l.limit)
	}
	l.runningCount += count
	return nil
}

func (l *limiter) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
}

func (l *limiter) recordCommit(now, commitTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceWindow(now)
	if commitTime > slowCommitTime {
		l.slowCount++
	} else {
		l.fastCount++
	}
}

func (l *limiter) getLimit() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.limit
}

func (l *limiter) advanceWindow(now time.Duration) {
	windowCount := (now - l.windowStart) / limiterWindow
	if windowCount <= 0 {
		return
	}
	isSlow := l.slowCount > l.fastCount
	if isSlow {
		l.slowWindowCount++
	} else if l.fastCount > 0 {
		l.slowWindowCount = 0
	}
	if isSlow && l.slowWindowCount >= minSlowWindowCount && l.runningCount > minConcurrentCount {
		l.limit = min(l.limit, max(minConcurrentCount, l.fastCount+l.slowCount))
	} else if !isSlow {
		ceiling := min(max(restingConcurrentCount, 2*l.runningCount), MaxConcurrentCount)
		for ; windowCount > 0 && l.limit < ceiling; windowCount-- {
			l.limit += l.limit / 16
		}
		l.limit = min(l.limit, ceiling)
	}
	l.windowStart, l.fastCount, l.slowCount = now, 0, 0
}
