package actor

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// electionBurst is the number of elections that a store may start at once. It covers a peer's failure at ordinary sizes.
	electionBurst = 512
	// electionsPerTick is the rate beyond electionBurst, for each peer.TickInterval.
	electionsPerTick = 16
	// activeDuration is how long a region counts as active after it has applied a prepare.
	activeDuration = time.Minute
)

// electionLimiter is a token bucket for the campaigns and leadership transfers that a store starts. Without it, a peer that is
// merely busy makes thousands of regions campaign at once, which makes more stores seem down. It is safe for concurrent use.
type electionLimiter struct {
	mutex      sync.Mutex
	tokenCount int
	// The callbacks of the regions that wait for a token. Regions with recent commits go first.
	active, idle fifo.Queue[func()]
}

// acquireToken reports whether it took a token. Otherwise a later addTokens takes one, and calls onGranted.
func (l *electionLimiter) acquireToken(isActive bool, onGranted func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.tokenCount > 0:
		l.tokenCount--
		return true
	case isActive:
		l.active.Push(onGranted)
	default:
		l.idle.Push(onGranted)
	}
	return false
}

// addTokens grants up to count tokens, and keeps the others. The callbacks must not call l.
func (l *electionLimiter) addTokens(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, queue := range []*fifo.Queue[func()]{&l.active, &l.idle} {
		for ; count > 0 && queue.GetLength() > 0; count-- {
			queue.Pop()()
		}
	}
	l.tokenCount = min(electionBurst, l.tokenCount+count)
}

func (l *electionLimiter) isFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tokenCount == electionBurst
}

// admission is a region's state in the electionLimiter.
type admission struct {
	isWaiting, hasToken bool
}

// AdmitElection implements replica.Machine. Every commit needs the system region, so that never waits.
func (a *actor) AdmitElection() bool {
	switch state := &a.admission; {
	case a.regionID == wire.SystemRegionID:
	case state.hasToken:
		state.hasToken = false
	case !state.isWaiting:
		state.isWaiting = !a.table.elections.acquireToken(a.now < a.activeUntil, func() { a.Post(a.useElectionToken, true) })
	}
	return !a.admission.isWaiting
}

// useElectionToken passes the token on if the region has found a leader while it waited.
func (a *actor) useElectionToken() {
	a.admission = admission{hasToken: true}
	if a.replica != nil {
		a.replica.Tick()
	}
	if a.admission.hasToken {
		a.admission.hasToken = false
		a.table.elections.addTokens(1)
	}
}
