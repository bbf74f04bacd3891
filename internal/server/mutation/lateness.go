package mutation

import (
	"time"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// A run commits only while what it read of the time still holds. If that ends sooner than a commit takes, as with the oldest rows
// of a table whose rows expire all the time, no retry helps.

const (
	// A member is always late after minLateCount late attempts, most of all that failed, within at least one part in
	// lateTimeDivisor of the time that it had left at the first.
	minLateCount    = 3
	lateTimeDivisor = 3
	// latenessRetention outlasts the delay of a client's retry, and the first attempt of that.
	latenessRetention = time.Minute
)

var errAlwaysLate = function.NewError(errorcode.FunctionTimeout, "in each attempt, a row that the mutation read expired, or a time that it checked passed, "+
	"before it could commit; start a range of expiring rows a few seconds after the oldest time, or use a coarser granularity of time")

// lateness counts the attempts of one member alone that failed with kv.ErrTooLate.
type lateness struct {
	lateCount     int
	firstLateTime time.Duration
	// earlierFailureCount stands for the failed attempts of earlier calls of the request, which lateCount includes.
	earlierFailureCount int
	isAlwaysLate        bool
}

// recordLateAttempt follows the increment of m.failureCount. It reports whether this attempt shows that m is always late, and then
// makes the next run fail.
func (t *Transactor) recordLateAttempt(m *member, now time.Duration) bool {
	if m.lateCount == 0 {
		m.firstLateTime = now
		if earlier, isFound := t.lateRequests.Load(m.request.Hash); isFound {
			m.lateness = *earlier.(*lateness)
		}
	}
	m.lateCount++
	if m.isAlwaysLate || m.lateCount < minLateCount || 2*m.lateCount <= m.earlierFailureCount+m.failureCount ||
		now-m.firstLateTime < (m.deadline-m.firstLateTime)/lateTimeDivisor {
		return false
	}
	m.isAlwaysLate = true
	m.endWithFailure(errAlwaysLate, now)
	return true
}

// retainLateness lets a retry of m, which has timed out, continue its counts. One timeout may hold too few attempts of a slow function.
func (t *Transactor) retainLateness(m *member) {
	if m.lateCount > 0 {
		// The timeout ended the last attempt, which thus shows nothing.
		retained := &lateness{lateCount: m.lateCount, firstLateTime: m.firstLateTime, earlierFailureCount: max(m.lateCount, m.earlierFailureCount+m.failureCount-1)}
		hash := m.request.Hash
		t.lateRequests.Store(hash, retained)
		t.host.AfterFunc(latenessRetention, func() { t.lateRequests.CompareAndDelete(hash, retained) })
	}
}
