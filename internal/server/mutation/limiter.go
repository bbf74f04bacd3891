package mutation

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/server/function"
)

const (
	// MaxConcurrentCount limits the mutations in progress on one server.
	MaxConcurrentCount = 8192
	// restingConcurrentCount is the limit while fewer than half as many run. It bounds a sudden burst,
	// which arrives before any of its commits can be seen to be slow.
	restingConcurrentCount = 1024
	minConcurrentCount     = 128
	maxWaitingCount        = 8192
	// maxWaitTime outlasts a failover and the burst after it, and leaves a second of the 3 s outage budget.
	maxWaitTime = 2 * time.Second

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
//
// Mutations beyond the limit wait here, where they cost nothing and keep their order. Refused ones would
// take processor time to retry, and then compete with newer ones. See journal/admission-control.md.
type limiter struct {
	host host.Host

	mutex                sync.Mutex
	waiters              []waiter
	isExpiryScheduled    bool
	limit, runningCount  int
	windowStart          time.Duration
	fastCount, slowCount int // commits in this window
	slowWindowCount      int // since the last window with mostly fast commits
}

// applicant is a mutation that asks the limiter to run.
type applicant interface {
	// handleAdmission is called once, and must not block. If refusal is nil, the mutation must release
	// the limiter when it ends.
	handleAdmission(refusal error)
}

type waiter struct {
	applicant
	deadline time.Duration
}

// acquire admits a at once, or else in arrival order. It refuses a with a retryable *function.Error if
// maxWaitingCount others wait, or after maxWaitTime.
func (l *limiter) acquire(now time.Duration, a applicant) {
	l.mutex.Lock()
	l.advanceWindow(now)
	switch {
	case len(l.waiters) == 0 && l.runningCount < l.limit:
		l.runningCount++
		l.mutex.Unlock()
		a.handleAdmission(nil)
	case len(l.waiters) >= maxWaitingCount:
		l.mutex.Unlock()
		a.handleAdmission(function.NewError(function.CodeOverloaded, "server has its limit of %d mutations waiting to run", maxWaitingCount))
	default:
		l.waiters = append(l.waiters, waiter{a, now + maxWaitTime})
		l.scheduleExpiry()
		l.admitWaitersAndUnlock()
	}
}

func (l *limiter) release() {
	l.mutex.Lock()
	l.runningCount--
	l.admitWaitersAndUnlock()
}

func (l *limiter) admitWaitersAndUnlock() {
	admitted := l.takeWaiters(min(len(l.waiters), max(l.limit-l.runningCount, 0)))
	l.runningCount += len(admitted)
	l.mutex.Unlock()
	for _, next := range admitted {
		next.handleAdmission(nil)
	}
}

// takeWaiters removes the first count waiters. Appends never overwrite the returned ones.
func (l *limiter) takeWaiters(count int) []waiter {
	taken := l.waiters[:count]
	if l.waiters = l.waiters[count:]; len(l.waiters) == 0 {
		l.waiters = nil
	}
	return taken
}

func (l *limiter) scheduleExpiry() {
	if !l.isExpiryScheduled && len(l.waiters) > 0 {
		l.isExpiryScheduled = true
		l.host.AfterFunc(limiterWindow, l.expireWaiters)
	}
}

// expireWaiters also lets the limit grow while no mutation arrives or ends.
func (l *limiter) expireWaiters() {
	now := l.host.Now()
	l.mutex.Lock()
	l.advanceWindow(now)
	count := 0
	for count < len(l.waiters) && l.waiters[count].deadline <= now {
		count++
	}
	expired, limit := l.takeWaiters(count), l.limit
	l.isExpiryScheduled = false
	l.scheduleExpiry()
	l.admitWaitersAndUnlock()
	for _, next := range expired {
		next.handleAdmission(function.NewError(function.CodeOverloaded, "server was running its current limit of %d mutations for %v", limit, maxWaitTime))
	}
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

func (l *limiter) getWaitingCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.waiters)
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
