package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

func TestClaimEndsWithItsLeaseOrItsTimeout(t *testing.T) {
	const leaseMillis, timeoutMillis = 1000, 5000
	sendPrepare := func(l *testLeader, partCount uint32) *wire.RenewLease {
		prepare := newPrepare(1, withWrites("b"), withTwoRegions)
		prepare.PartCount, prepare.LeaseMillis, prepare.TimeoutMillis = partCount, leaseMillis, timeoutMillis
		l.send(prepare)
		return &wire.RenewLease{Id: prepare.Id}
	}
	for name, start := range map[string]func(*testLeader) *wire.RenewLease{
		"awaits a part":              func(l *testLeader) *wire.RenewLease { return sendPrepare(l, 2) },
		"awaits another participant": func(l *testLeader) *wire.RenewLease { return sendPrepare(l, 1) },
		"reservation": func(l *testLeader) *wire.RenewLease {
			owner := newPrepare(1)
			l.ReceiveReserve(getRequester(owner), &wire.Reserve{Priority: owner.Priority, LeaseMillis: leaseMillis, DurationMillis: timeoutMillis})
			return &wire.RenewLease{ReservationPriority: owner.Priority}
		},
	} {
		for renewalCount, remainingTime := range map[int]time.Duration{0: time.Second, 2: time.Second, 5: 500 * time.Millisecond} {
			l := newLeftLeader(t)
			renewal := start(l)
			for range renewalCount {
				l.advanceTime(900 * time.Millisecond)
				l.ReceiveRenewLease(renewal)
			}
			l.advanceTime(remainingTime - time.Millisecond)
			require.Equal(t, 1, l.GetTransactionCount(), "%s, %d renewals", name, renewalCount)
			l.advanceTime(time.Millisecond)
			l.ReceiveRenewLease(renewal)
			require.Zero(t, l.GetTransactionCount(), "%s, %d renewals", name, renewalCount)
		}
	}
}

func TestRenewalDoesNotDelayRecovery(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	prepare.LeaseMillis, prepare.TimeoutMillis = 1000, 5000
	l.prepare(200, prepare)
	l.ReceiveRenewLease(&wire.RenewLease{Id: prepare.Id})
	l.advanceTime(minRecoveryDelay)
	require.NotNil(t, l.byID[prepare.Id.ToKV()].recovery)
}
