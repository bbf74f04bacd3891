package scheduler

import (
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/server/cache"
)

// A run is oversized if its refusal has a function.Error.BackgroundFailure. Each such run fills the process, so the backoff of one
// query does not bound the load of many. Those of one function therefore share a backoff, until one of them has had a result.

// oversizedBackoff is the shared backoff of one function. The query whose last failure is oldest runs next.
type oversizedBackoff struct {
	mutex    sync.Mutex
	isActive bool // a run has been oversized since the last reset
	endTime  time.Duration
	// nextFailureTime identifies the next query until nextExpiryTime, by which its timer fires unless it has been removed.
	nextFailureTime, nextExpiryTime time.Duration
}

func (b *oversizedBackoff) recordOversizedRun() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isActive = true
}

// reset follows a result of a query that was oversized.
func (b *oversizedBackoff) reset() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isActive, b.endTime, b.nextExpiryTime = false, 0, 0
}

// admitRetry reports whether a query that has failed at failureTime may run now. No other then does for delay.
func (b *oversizedBackoff) admitRetry(failureTime, now, delay time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isActive {
		return true
	}
	if now >= b.nextExpiryTime || failureTime <= b.nextFailureTime {
		b.nextFailureTime, b.nextExpiryTime = failureTime, now+2*maxFailureDelay
	}
	if now < b.endTime || failureTime != b.nextFailureTime {
		return false
	}
	b.endTime, b.nextExpiryTime = now+delay, 0
	return true
}

// registerFailedReads adds the reads of a failed run to the index, so that a commit to them exempts the query from the shared backoff.
func (s *Scheduler) registerFailedReads(r *refresh, readSet cache.ReadSet) {
	q := r.query
	pending := s.registrar.newRegistration(q, r.stamp, slices.Concat(r.readSet, readSet), nil)
	s.replaceIntervals([]*registration{pending})
	var missed change
	missed.stamp, missed.key = s.cache.FindChange(readSet, r.stamp.Timestamp)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isIndexWider = true
	if !q.isRemoved.Load() {
		s.scheduleMissedChange(q, r.stamp, missed)
	}
}
