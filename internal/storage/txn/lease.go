package txn

import (
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

// lease shortens the timeout of a reservation, or of a transaction that is not yet proposed, while its coordinator is silent.
type lease struct {
	duration    time.Duration // 0 if there is none
	maxDeadline time.Duration
}

// startLease requires that the timeout of t has just been set.
func (m *Manager) startLease(t *transaction, leaseMillis uint32) {
	t.lease = lease{time.Duration(leaseMillis) * time.Millisecond, t.deadline}
	m.renewLease(t)
}

// ReceiveRenewLease ignores a transaction or a reservation that has ended.
func (m *Manager) ReceiveRenewLease(renewal *wire.RenewLease) {
	t := m.byID[renewal.GetId().ToKV()]
	if renewal.GetId() == nil {
		t = m.reservations[renewal.GetReservationPriority().ToKV()]
	}
	if t != nil && (t.phase < phaseProposed || t.phase == phaseReserved) {
		m.renewLease(t)
	}
}

func (m *Manager) renewLease(t *transaction) {
	if t.lease.duration > 0 {
		m.setTimeout(t, min(t.lease.duration, t.lease.maxDeadline-m.Leader.Now()))
	}
}

// endGracePeriod lets t time out as if its coordinator had asked for none, so a slow link delays no other server's requests for longer.
func (m *Manager) endGracePeriod(t *transaction) {
	if t.gracePeriod > 0 {
		t.gracePeriod = 0
		m.Leader.WakeBy(t.deadline)
	}
}
