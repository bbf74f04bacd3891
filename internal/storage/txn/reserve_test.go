package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// reserve claims key with the priority of prepare, whose requester gets the answer.
func (l *testLeader) reserve(prepare *wire.Prepare, key string, duration time.Duration) {
	l.ReceiveReserve(getRequester(prepare), &wire.Reserve{
		Priority: prepare.Priority, WrittenKeys: kv.PackedSpans(nil).Append(kv.Span{Start: []byte(key)}), DurationMillis: uint32(duration.Milliseconds()),
	})
	l.resumeAllWaiters()
}

func TestReservationsAreGrantedFromTheOldest(t *testing.T) {
	l, holder := newLeftLeader(t), newPrepare(9, withWrites("b"))
	l.send(holder)
	for _, number := range []uint64{3, 1, 2} {
		l.reserve(newPrepare(number), "b", time.Second)
	}
	for number := uint64(1); number <= 3; number++ {
		require.Empty(t, l.replies)
		commitTimestamp := 200 + number
		l.grant(holder, commitTimestamp)
		l.applyAll()
		l.requireState(holder, wire.TransactionState_COMMITTED, commitTimestamp)
		holder = newPrepare(number, withWrites("b"), withRead("b", ""), withSnapshot(commitTimestamp))
		require.Equal(t, commitTimestamp, l.takeAnswer(holder).GetDone().GetValue())
		l.send(holder)
	}
	require.Equal(t, 1, l.GetTransactionCount(), "a prepare ends its reservation")
}

func TestReservationExcludesOnlyYoungerTransactions(t *testing.T) {
	l, younger, older := newLeftLeader(t), newPrepare(6, withRead("a", "c")), newPrepare(4, withWrites("b"))
	l.reserve(newPrepare(5), "b", time.Second)
	require.Empty(t, l.read("b", 1000))
	require.Equal(t, unbounded, l.getLowerBound())
	l.send(younger, older)
	l.requireFailure(younger, wire.Failure_CONFLICT, true)
	require.NotNil(t, l.findGrantRequest(older))
}

func TestReservationEnds(t *testing.T) {
	owner := newPrepare(1)
	for name, end := range map[string]func(*testLeader){
		"released": func(l *testLeader) { l.reserve(owner, "b", 0) },
		"replaced": func(l *testLeader) { l.reserve(owner, "c", time.Second) },
		"expired":  func(l *testLeader) { l.advanceTime(time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			l, next := newLeftLeader(t), newPrepare(2)
			l.reserve(owner, "b", time.Hour)
			l.advanceTime(maxTimeout - time.Millisecond)
			l.reserve(next, "b", time.Second)
			require.Nil(t, l.takeAnswer(next))
			end(l)
			require.NotNil(t, l.takeAnswer(next).GetDone())
		})
	}
}

func TestReservationThatCannotBeGrantedFails(t *testing.T) {
	l, blocked, malformed := newLeftLeader(t), newPrepare(1), newPrepare(2)
	l.prepare(200, newPrepare(9, withWrites("b"), withTwoRegions))
	l.reserve(blocked, "b", time.Second)
	l.advanceTime(maxReservationWait)
	l.requireFailure(blocked, wire.Failure_CONFLICT, false)
	l.ReceiveReserve(getRequester(malformed), &wire.Reserve{Reads: []byte{9}, DurationMillis: 1})
	l.requireFailure(malformed, wire.Failure_INVALID, false)
	require.Equal(t, 1, l.GetTransactionCount())
	require.Empty(t, l.reservations)
}

func TestReservationDoesNotQueueBehindALockInDoubt(t *testing.T) {
	packKeys := func(keys ...string) (packed kv.PackedSpans) {
		for _, key := range keys {
			packed = packed.Append(kv.Span{Start: []byte(key)})
		}
		return packed
	}
	for name, test := range map[string]struct {
		holder         *wire.Prepare
		reads, written kv.PackedSpans
	}{
		"shared lock":    {newPrepare(1, withRead("c", ""), withTwoRegions), nil, packKeys("b", "c")},
		"shared range":   {newPrepare(1, withRead("bb", "d"), withTwoRegions), nil, packKeys("b", "c")},
		"exclusive lock": {newPrepare(1, withWrites("c"), withTwoRegions), nil, packKeys("b", "c")},
		"reserved read":  {newPrepare(1, withWrites("a", "c"), withTwoRegions), packKeys("c"), packKeys("b")},
	} {
		t.Run(name, func(t *testing.T) {
			l, early, late, bystander := newLeftLeader(t), newPrepare(2), newPrepare(3), newPrepare(4, withWrites("b"))
			reserve := func(waiter *wire.Prepare) {
				l.ReceiveReserve(getRequester(waiter), &wire.Reserve{Priority: waiter.Priority, Reads: test.reads, WrittenKeys: test.written, DurationMillis: 100})
			}
			l.prepare(200, test.holder)
			reserve(early)
			l.advanceTime(minRecoveryDelay)
			require.Nil(t, l.takeAnswer(early), "the first attempt of the recovery may end the lock")
			l.advanceTime(minRecoveryDelay)
			reserve(late)
			for _, waiter := range []*wire.Prepare{early, late} {
				require.Equal(t, "c", string(l.takeAnswer(waiter).GetFailure().GetLockedKey()))
			}
			l.send(bystander)
			require.NotNil(t, l.findGrantRequest(bystander))
		})
	}
}

func TestExtensionAddsKeysToAGrantedReservation(t *testing.T) {
	l, owner, holder := newLeftLeader(t), newPrepare(1), newPrepare(9, withWrites("d"))
	extend := func() {
		l.ReceiveReserve(getRequester(owner), &wire.Reserve{
			Priority: owner.Priority, Reads: kv.PackedSpans(nil).Append(kv.Span{Start: []byte("d")}), DurationMillis: 100, IsExtension: true,
		})
	}
	extend()
	l.requireFailure(owner, wire.Failure_CONFLICT, false)
	l.send(holder)
	l.reserve(owner, "b", time.Second)
	require.NotNil(t, l.takeAnswer(owner).GetDone())
	extend()
	require.Nil(t, l.takeAnswer(owner))
	l.grant(holder, 200)
	l.applyAll()
	require.EqualValues(t, 200, l.takeAnswer(owner).GetDone().GetValue())
	first, between, last := newPrepare(2, withWrites("b")), newPrepare(3, withWrites("c")), newPrepare(4, withWrites("d"))
	l.send(first, between, last)
	l.requireFailure(first, wire.Failure_CONFLICT, true)
	l.requireFailure(last, wire.Failure_CONFLICT, true)
	require.NotNil(t, l.findGrantRequest(between))
}
