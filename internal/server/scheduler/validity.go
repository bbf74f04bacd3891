package scheduler

import (
	"cmp"
	"sync"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
)

// A result that depends on time is exact only below its function.Clock.ValidUntil. Exactness needs no timer: a refresh at or above
// that timestamp runs the function, or compares every read. The timers below only start that refresh, after each answer of the oracle.

// validity is the part of a query that says until when its result holds. The query's mutex guards it.
type validity struct {
	validUntil kv.Timestamp // of the current result, or 0
	// timerTimestamp is the key of the query's timer, or 0. It may be below validUntil, which most runs raise.
	timerTimestamp kv.Timestamp
}

// isOutdatedAt reports whether time has ended the validity of a result at timestamp.
func isOutdatedAt(validUntil, timestamp kv.Timestamp) bool {
	return validUntil != 0 && validUntil <= timestamp
}

type validityTimer struct {
	timestamp kv.Timestamp
	query     *query
}

// validityTimers has at most one timer for each query. Its mutex follows that of a query.
type validityTimers struct {
	mutex sync.Mutex
	tree  *btree.BTreeG[validityTimer]
}

func newValidityTree() *btree.BTreeG[validityTimer] {
	return btree.NewBTreeGOptions(func(a, b validityTimer) bool {
		return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.query.id, b.query.id)) < 0
	}, btree.Options{NoLocks: true})
}

// moveTimer sets the timer of q to timestamp, or stops it if that is 0. It requires q.mutex.
func (t *validityTimers) moveTimer(q *query, timestamp kv.Timestamp) {
	if timestamp == q.timerTimestamp {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tree.Delete(validityTimer{q.timerTimestamp, q})
	q.timerTimestamp = timestamp
	if timestamp != 0 {
		t.tree.Set(validityTimer{timestamp, q})
	}
}

// listDue returns the queries with a timer at or below timestamp.
func (t *validityTimers) listDue(timestamp kv.Timestamp) (due []*query) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tree.Scan(func(timer validityTimer) bool {
		if timer.timestamp <= timestamp {
			due = append(due, timer.query)
		}
		return timer.timestamp <= timestamp
	})
	return due
}

// setValidity records until when the current result of q holds. It requires q.mutex, and that q is running.
func (s *Scheduler) setValidity(q *query, validUntil kv.Timestamp) {
	q.validUntil = validUntil
	if validUntil == 0 || q.isRemoved.Load() {
		return
	}
	s.timers.moveTimer(q, chooseEarlier(q.timerTimestamp, validUntil))
	if validUntil <= s.lastProbe.Load().timestamp { // the sweep of that answer may have passed
		s.checkValidity(q, s.store.GetNewestStamp(), q.class)
	}
}

// refreshOutdated schedules the queries whose results are no longer valid at stamp. If those are a herd, no commit's re-runs
// wait behind them.
func (s *Scheduler) refreshOutdated(stamp kv.Stamp) {
	due, class := s.timers.listDue(max(stamp.Timestamp, s.store.GetUnconfirmedTime())), batch.Update
	if len(due) >= batch.MinHerdSize {
		class = batch.Background
	}
	for _, q := range due {
		q.mutex.Lock()
		if !q.isRemoved.Load() {
			s.checkValidity(q, stamp, class)
		}
		q.mutex.Unlock()
	}
}

// checkValidity requires q.mutex.
func (s *Scheduler) checkValidity(q *query, stamp kv.Stamp, class batch.Class) {
	if !isOutdatedAt(q.validUntil, stamp.Timestamp) {
		s.timers.moveTimer(q, q.validUntil)
		if q.state == idle && kv.CheckValidity(s.store, q.validUntil) != nil {
			s.raiseTarget(q, stamp, class) // its runs fail, and so it becomes stale
		}
		return
	}
	s.timers.moveTimer(q, 0)
	raiseTimestamp(&q.cell.changedAt, q.validUntil)
	s.scheduleChange(q, change{stamp: stamp, firstTimestamp: q.validUntil}, class)
}

// addTimeAdvice extends a message about a query without a current result, if kv.ErrTimeUnconfirmed may be the cause.
func (s *Scheduler) addTimeAdvice(message string) string {
	if kv.GetClockLag(s.store) == 0 {
		return message
	}
	return message + "; perhaps " + kv.ErrTimeUnconfirmed.Error()
}
