package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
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

func TestGracePeriodLastsOnlyWhileItsLocksHinderNoRequest(t *testing.T) {
	const lease, gracePeriod = time.Second, 6 * time.Second
	read := func(key string) func(*testLeader) {
		return func(l *testLeader) { l.ClipRead(&kv.ReadRange{Span: kv.Span{Start: []byte(key)}}, unbounded) }
	}
	for name, test := range map[string]struct {
		sendRequest func(*testLeader)
		isHindered  bool
	}{
		"older transaction":   {func(l *testLeader) { l.send(newPrepare(1, withWrites("b"))) }, true},
		"younger transaction": {func(l *testLeader) { l.send(newPrepare(3, withWrites("b"))) }, true},
		"reservation":         {func(l *testLeader) { l.reserve(newPrepare(3), "b", time.Second) }, true},
		"read":                {read("b"), true},
		"read of records":     {func(l *testLeader) { l.FindRecordLock(unbounded) }, true},
		"write of other key":  {func(l *testLeader) { l.send(newPrepare(3, withWrites("c"))) }, false},
		"read of other key":   {read("c"), false},
	} {
		for _, requestTime := range []time.Duration{lease / 2, 2 * lease} {
			l, prepare := newLeftLeader(t), newPrepare(2, withWrites("b"), withRecord(2), withTwoRegions)
			prepare.LeaseMillis, prepare.TimeoutMillis, prepare.GraceMillis = uint32(lease.Milliseconds()), 3000, uint32(gracePeriod.Milliseconds())
			l.send(prepare)
			l.advanceTime(requestTime - time.Millisecond)
			test.sendRequest(l)
			expectedEndTime := lease + gracePeriod
			if test.isHindered {
				expectedEndTime = max(lease, requestTime)
			}
			if expectedEndTime > requestTime {
				l.advanceTime(expectedEndTime - requestTime)
			}
			require.Contains(t, l.byID, prepare.Id.ToKV(), "%s at %v", name, requestTime)
			l.advanceTime(time.Millisecond)
			require.NotContains(t, l.byID, prepare.Id.ToKV(), "%s at %v", name, requestTime)
		}
	}
}

func TestRenewalDoesNotDelayRecovery(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	prepare.LeaseMillis, prepare.TimeoutMillis, prepare.GraceMillis = 1000, 5000, 5000
	l.prepare(200, prepare)
	l.ReceiveRenewLease(&wire.RenewLease{Id: prepare.Id})
	l.advanceTime(minRecoveryDelay)
	require.NotNil(t, l.byID[prepare.Id.ToKV()].recovery)
}
