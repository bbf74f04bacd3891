package mutation

import (
	"cmp"
	"time"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// A run commits only while what it read of the time still holds. If that ends sooner than a commit takes, as with the oldest rows
// of a table whose rows expire all the time, no retry helps.

const (
	// A member is always late once its late attempts, most of all that failed, have taken one part in lateTimeDivisor of its timeout.
	// Each counts for at most one part in minLateCount of that, so a pause or an outage does not stand in for attempts.
	minLateCount    = 16
	lateTimeDivisor = 3
	// latenessRetention outlasts the delay of a retry, also if some retries go to other servers.
	latenessRetention = 5 * time.Minute
)

var errAlwaysLate = function.NewError(errorcode.FunctionTimeout, "in each attempt, a row that the mutation read expired, or a time that it checked passed, "+
	"before it could commit; start a range of expiring rows a few seconds after the oldest time, or use a coarser granularity of time")

// lateness counts the attempts of one member alone that failed with kv.ErrTooLate, those of its earlier calls included.
type lateness struct {
	lateCount int
	// lateFraction is the part of the required time that they have taken.
	lateFraction        float64
	earlierFailureCount int // of the earlier calls
	isAlwaysLate        bool
}

func (m *member) getLatenessKey() string { return cmp.Or(m.retryKey, string(m.request.Hash[:])) }

// recordLateAttempt follows the increment of m.failureCount. It reports whether this attempt shows that m is always late, and then
// makes the next run fail.
func (t *Transactor) recordLateAttempt(m *member, now time.Duration) bool {
	if m.lateCount == 0 {
		if earlier, isFound := t.lateRequests.Load(m.getLatenessKey()); isFound {
			m.lateness = *earlier.(*lateness)
		}
	}
	attemptTime := now - max(m.lastFailureTime, m.deadline-m.timeout)
	m.lateCount++
	m.lateFraction += min(lateTimeDivisor*attemptTime.Seconds()/max(m.timeout, 1).Seconds(), 1.0/minLateCount)
	if m.isAlwaysLate || m.lateFraction < 1 || 2*m.lateCount <= m.earlierFailureCount+m.failureCount {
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
		retained := &lateness{lateCount: m.lateCount, lateFraction: m.lateFraction, earlierFailureCount: max(m.lateCount, m.earlierFailureCount+m.failureCount-1)}
		key := m.getLatenessKey()
		t.lateRequests.Store(key, retained)
		t.host.AfterFunc(latenessRetention, func() { t.lateRequests.CompareAndDelete(key, retained) })
	}
}
