package txn

import (
	"cmp"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// ReceiveReserve starts, replaces or ends a reservation. Reservations of one key are granted from the oldest to the
// youngest, so servers write a contended row one after another instead of aborting each other.
func (m *Manager) ReceiveReserve(to wire.Requester, reserve *wire.Reserve) {
	t := &transaction{priority: reserve.GetPriority().ToKV(), requesters: []wire.Requester{to}, lowerBound: unbounded}
	if old := m.reservations[t.priority]; old != nil {
		m.endTransaction(old)
	}
	switch {
	case reserve.GetDurationMillis() == 0:
		return
	case len(m.transactions) >= maxTransactionCount:
		m.answer(t, m.newOverloadedFailure().ToMessage())
		return
	case !isSpanSet(reserve.Reads):
		m.answer(t, wire.NewFailure(wire.Failure_INVALID, "the read spans of a reservation must ascend, and be neither empty nor overlapping").ToMessage())
		return
	}
	claim := newLock(t, nil, reserve.Reads)
	for span := range kv.PackedSpans(reserve.WrittenKeys).All() {
		claim.writes = append(claim.writes, span.Start)
	}
	t.parts, m.reservations[t.priority] = []*lock{claim}, t
	m.addTransaction(t, maxReservationWait)
	m.locks.put(claim, false)
	m.tryReserve(t, min(time.Duration(reserve.DurationMillis)*time.Millisecond, maxTimeout))
}

// maxReservationWait bounds how long a reservation excludes younger transactions before it is granted.
const maxReservationWait = 500 * time.Millisecond

// tryReserve answers once the conflicting transactions have ended, so that a snapshot taken afterwards stays valid.
func (m *Manager) tryReserve(t *transaction, duration time.Duration) {
	if t.phase != phaseLocking {
		return
	}
	// Each waits for its predecessor in the queue, so that the end of one wakes only the next.
	var blocker *lock
	m.locks.visitConflicts(t.parts[0], func(other *lock) bool {
		switch priority := other.owner.priority; {
		case other.isHeld:
			blocker = cmp.Or(blocker, other)
		case priority.IsOlder(t.priority) && (blocker == nil || blocker.isHeld || blocker.owner.priority.IsOlder(priority)):
			blocker = other
		}
		return true
	})
	if blocker != nil {
		blocker.waiters = append(blocker.waiters, func() { m.tryReserve(t, duration) })
		return
	}
	t.phase = phaseReserved
	m.setTimeout(t, duration)
	m.answer(t, wire.NewDone(m.State.Applied.MaxCommitTimestamp, nil))
}
