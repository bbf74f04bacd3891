package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// ReceiveReserve starts, replaces, extends or ends a reservation. Reservations of one key are granted from the oldest to the
// youngest, so servers write a contended row one after another instead of aborting each other.
func (m *Manager) ReceiveReserve(to wire.Requester, reserve *wire.Reserve) {
	priority := reserve.GetPriority().ToKV()
	t := m.reservations[priority]
	if t != nil && !reserve.GetIsExtension() {
		m.endTransaction(t)
	}
	if reserve.GetDurationMillis() == 0 {
		return
	}
	if failure := m.checkReserve(reserve, t); failure != nil {
		m.Leader.Reply(to, failure.ToMessage())
		return
	}
	if reserve.IsExtension {
		t.phase, t.lease = phaseLocking, lease{}
		m.setTimeout(t, maxReservationWait)
	} else {
		t = &transaction{priority: priority, lowerBound: unbounded}
		m.reservations[priority] = t
		m.addTransaction(t, maxReservationWait)
	}
	claim := newLock(t, nil, reserve.Reads)
	for span := range kv.PackedSpans(reserve.WrittenKeys).All() {
		claim.writes = append(claim.writes, span.Start)
	}
	t.parts = append(t.parts, claim)
	t.addRequester(to)
	t.countPart(claim, len(reserve.Reads)+len(reserve.WrittenKeys))
	if !m.Memory.reserve(t, t.estimateMemoryBytes()) {
		m.refuse(t, m.Memory.newFailure(m.State.Region.Id))
		return
	}
	m.locks.put(claim, false)
	m.tryReserve(claim, reserve)
}

// checkReserve takes the last reservation of the same priority, or nil.
func (m *Manager) checkReserve(reserve *wire.Reserve, last *transaction) *wire.Failure {
	switch {
	case len(m.transactions) >= maxTransactionCount:
		return m.newOverloadedFailure()
	case !isSpanSet(reserve.Reads):
		return wire.NewFailure(wire.Failure_INVALID, "the read spans of a reservation must ascend, and be neither empty nor overlapping")
	case !reserve.IsExtension:
	case last == nil || last.phase != phaseReserved:
		return wire.NewFailure(wire.Failure_CONFLICT, "region %d has no granted reservation to extend", m.State.Region.Id)
	case len(last.parts) >= maxPartCount:
		return wire.NewFailure(wire.Failure_INVALID, "a reservation has its limit of %d parts", maxPartCount)
	}
	return nil
}

// maxReservationWait bounds how long a reservation excludes younger transactions before it is granted.
const maxReservationWait = 500 * time.Millisecond

// tryReserve answers once the conflicting transactions have ended, so that a snapshot taken afterwards stays valid.
// It does not wait for a transaction in doubt, since it would keep younger ones from its other keys meanwhile.
func (m *Manager) tryReserve(claim *lock, reserve *wire.Reserve) {
	t := claim.owner
	if t.phase != phaseLocking {
		return
	}
	// Each waits for its predecessor in the queue, so that the end of one wakes only the next.
	var blocker *lock
	var lockedKey []byte
	m.locks.visitConflicts(claim, func(other *lock) bool {
		switch priority := other.owner.priority; {
		case other.isHeld && other.owner.isRecoveryStalled():
			lockedKey = findConflictingKey(claim, other)
		case other.isHeld:
			blocker = cmp.Or(blocker, other)
		case priority.IsOlder(t.priority) && (blocker == nil || blocker.isHeld || blocker.owner.priority.IsOlder(priority)):
			blocker = other
		}
		return lockedKey == nil
	})
	if lockedKey != nil {
		failure := wire.NewFailure(wire.Failure_CONFLICT, "a transaction in doubt has conflicting locks in region %d", m.State.Region.Id)
		failure.LockedKey = lockedKey
		m.refuse(t, failure)
		return
	}
	if blocker != nil {
		m.awaitLock(blocker, func() { m.tryReserve(claim, reserve) })
		return
	}
	t.phase = phaseReserved
	m.setTimeout(t, min(time.Duration(reserve.DurationMillis)*time.Millisecond, maxTimeout))
	m.startLease(t, reserve.LeaseMillis)
	m.answer(t, wire.NewDone(m.State.Applied.MaxCommitTimestamp, nil))
}

// isRecoveryStalled reports whether t is still in doubt after an attempt to recover it.
func (t *transaction) isRecoveryStalled() bool {
	return t.phase == phasePrepared && t.recovery != nil && t.recovery.attemptCount > 1
}

// findConflictingKey returns a key that one lock writes and the other reads or writes, or nil.
func findConflictingKey(claim, other *lock) []byte {
	for _, key := range claim.writes {
		if other.reads.Contains(key) || other.isWrittenKey(kv.Span{Start: key}) {
			return key
		}
	}
	if index := slices.IndexFunc(other.writes, claim.reads.Contains); index >= 0 {
		return other.writes[index]
	}
	return nil
}
