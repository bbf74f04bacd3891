package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

// newLeaderInDoubt returns a leader that has prepared a write of "b" at 200, and has asked the other participant.
func newLeaderInDoubt(t *testing.T) (*testLeader, *wire.Prepare) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	l.prepare(200, prepare)
	l.advanceTime(minRecoveryDelay - 1)
	require.Empty(t, l.queries)
	l.advanceTime(1)
	require.Len(t, l.queries, 1)
	require.Equal(t, []uint64{rightRegionID, leftRegionID}, []uint64{l.queries[0].RegionId, l.queries[0].AskingRegionId})
	return l, prepare
}

func TestEarlyResolveChangesOnlyRowsAndLocks(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	l.prepare(200, prepare)
	l.resolve(prepare, 210)
	l.resolve(prepare, 210)
	require.Equal(t, "value", l.read("b", 210))
	require.Len(t, l.proposals, 1)
	require.False(t, l.proposals[0].isUrgent)
	l.send(prepare)
	l.requireState(prepare, wire.TransactionState_PREPARED, 200)
	stale := newPrepare(2, withRead("b", ""), withSnapshot(209))
	l.send(stale)
	l.requireFailure(stale, wire.Failure_CONFLICT, true)

	l.reelect() // the resolve is lost
	require.Equal(t, lockedValue, l.read("b", 210))
	l.advanceTime(0)
	l.answerRecovery(prepare, wire.TransactionState_PREPARED, 210)
	l.applyAll()
	l.send(prepare)
	l.requireState(prepare, wire.TransactionState_COMMITTED, 210)
	commits, _ := l.State.History.Find(kv.KeySpace, 0, 1000, 1<<20)
	require.Len(t, commits, 1)
}

func TestOutcomeMayArriveBeforeThePrepareIsApplied(t *testing.T) {
	for commitTimestamp, expectedValue := range map[kv.Timestamp]string{0: "", 210: "value"} {
		l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
		l.send(prepare)
		l.grant(prepare, 200)
		l.resolve(prepare, commitTimestamp)
		l.send(prepare)
		require.Nil(t, l.takeAnswer(prepare).GetFailure(), "a copy must not be refused")
		l.applyAll()
		require.Equal(t, expectedValue, l.read("b", 210))
		require.Equal(t, commitTimestamp, l.State.FindTransaction(prepare.Id.ToKV()).Timestamp)
		require.Zero(t, l.GetTransactionCount())
	}
}

func TestAbortThatOvertakesItsPrepareKeepsItFromLocking(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	l.resolve(prepare, 0)
	l.send(prepare)
	l.requireState(prepare, wire.TransactionState_ABORTED, 0)
	require.Zero(t, l.GetTransactionCount())
}

func TestWatermarkCountsATransactionFromItsLocksUntilItsResolveIsApplied(t *testing.T) {
	for name, access := range map[string]prepareOption{"writer": withWrites("b"), "reader": withRead("b", "")} {
		t.Run(name, func(t *testing.T) {
			l, prepare := newLeftLeader(t), newPrepare(1, access, withTwoRegions)
			l.newest = 150
			l.send(prepare)
			require.EqualValues(t, 150, l.getLowerBound())
			l.grant(prepare, 200)
			require.EqualValues(t, 199, l.getLowerBound())
			l.applyAll()
			require.EqualValues(t, 199, l.electSuccessor().getLowerBound())
			l.resolve(prepare, 210)
			require.EqualValues(t, 199, l.getLowerBound())
			l.applyAll()
			require.Equal(t, unbounded, l.getLowerBound())
		})
	}
}

func TestRecoveryFollowsTheOtherParticipant(t *testing.T) {
	for _, test := range []struct {
		state               wire.TransactionState_State
		timestamp, expected kv.Timestamp
	}{
		{wire.TransactionState_PREPARED, 190, 200},
		{wire.TransactionState_PREPARED, 210, 210},
		{wire.TransactionState_COMMITTED, 220, 220},
		{wire.TransactionState_ABORTED, 0, 0},
	} {
		l, prepare := newLeaderInDoubt(t)
		l.answerRecovery(prepare, test.state, test.timestamp)
		require.NotEqual(t, lockedValue, l.read("b", 1000))
		l.applyAll()
		require.Equal(t, test.expected, l.State.FindTransaction(prepare.Id.ToKV()).Timestamp)
		require.Equal(t, test.expected != 0, l.read("b", 1000) != "")
	}
}

// The leader may be deposed, and its successor may have committed the transaction.
func TestTooOldAbortsOnlyThroughTheLog(t *testing.T) {
	l, prepare := newLeaderInDoubt(t)
	l.answerRecovery(prepare, wire.TransactionState_TOO_OLD, 0)
	require.True(t, l.proposals[0].isUrgent)
	l.advanceTime(time.Hour)
	require.Equal(t, lockedValue, l.read("b", 200))
	l.applyAll()
	require.Empty(t, l.read("b", 200))
}

func TestRecoveryAsksEachSilentParticipantUntilItAnswers(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	prepare.Participants = append(prepare.Participants, &wire.Participant{RegionId: 4})
	l.prepare(200, prepare)
	l.advanceTime(minRecoveryDelay)
	l.answerRecovery(prepare, wire.TransactionState_PREPARED, 200)
	for range 20 {
		l.queries = nil
		l.advanceTime(maxRecoveryDelay)
		require.Len(t, l.queries, 1)
		require.EqualValues(t, 4, l.queries[0].RegionId)
		require.Equal(t, lockedValue, l.read("b", 200))
	}
}

func TestSuccessorTakesEveryLockOfAPrepare(t *testing.T) {
	l := newLeftLeader(t)
	l.prepare(200, newPrepare(1, withWrites("b"), withRead("c", "e"), withRecord(1), withTwoRegions))
	successor := l.electSuccessor()
	for index, access := range []prepareOption{withRead("b", ""), withWrites("d"), withRecord(1)} {
		prepare := newPrepare(uint64(2+index), access, withTerm(2))
		successor.send(prepare)
		successor.requireFailure(prepare, wire.Failure_CONFLICT, true)
	}
	require.Equal(t, []string{"", lockedValue}, []string{successor.read("b", 199), successor.read("b", 200)})
	successor.advanceTime(0)
	require.Len(t, successor.queries, 1)
}

func TestSuccessorFinishesALargeTransactionFromEveryLogPrefix(t *testing.T) {
	const keys = "abcdef"
	l, parts := newLeftLeader(t), newParts(1, keys, withTwoRegions)
	l.prepare(200, parts...)
	l.resolve(parts[0], 210)
	l.applyAll()
	for length := 1; length <= len(l.log); length++ {
		successor := newLeader(t, leftRegionID, 2, l.log[:length])
		successor.advanceTime(0)
		require.Equal(t, length == len(keys), len(successor.queries) > 0, "%d entries", length)
		successor.answerRecovery(parts[0], wire.TransactionState_PREPARED, 210)
		successor.applyAll()
		for _, key := range keys {
			require.Empty(t, successor.read(string(key), 209))
			require.Equal(t, length >= len(keys), successor.read(string(key), 210) == "value", "%d entries", length)
		}
		require.Empty(t, successor.State.Prepares)
		require.Equal(t, length < len(keys), successor.State.FindTransaction(parts[0].Id.ToKV()).State == wire.TransactionState_ABORTED)
	}
}

func TestQueryRefusesAnUnknownTransactionThroughTheLog(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	l.query(getRequester(prepare), &wire.QueryTransaction{Id: prepare.Id})
	require.Empty(t, l.replies, "a deposed leader would lack the prepare")
	l.send(prepare)
	l.requireFailure(prepare, wire.Failure_UNAVAILABLE, false)
	l.applyAll()
	l.requireState(prepare, wire.TransactionState_ABORTED, 0)

	late := newPrepare(2)
	l.proposeFloors(&format.Floors{Transaction: testSnapshot + 1})
	l.query(getRequester(late), &wire.QueryTransaction{Id: late.Id})
	l.applyAll()
	l.requireState(late, wire.TransactionState_TOO_OLD, 0)
}

func TestQueryDoesNotRefuseATransactionThatMakesProgress(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	querier := newPrepare(9)
	l.send(prepare)
	l.query(getRequester(querier), &wire.QueryTransaction{Id: prepare.Id})
	l.grant(prepare, 200)
	l.query(wire.Requester{}, &wire.QueryTransaction{Id: prepare.Id, AskingRegionId: rightRegionID})
	l.applyAll()
	l.requireState(prepare, wire.TransactionState_PREPARED, 200)
	l.requireState(querier, wire.TransactionState_PREPARED, 200)
	require.Len(t, l.log, 1)
}

// The asking participant has a grant of an earlier oracle, so the current one waits for it in vain.
func TestQueryOfAPreparedParticipantEndsTheWaitForAGrant(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withTwoRegions)
	l.send(prepare)
	l.query(wire.Requester{}, &wire.QueryTransaction{Id: prepare.Id, AskingRegionId: rightRegionID})
	require.Empty(t, l.read("b", 1000))
	l.requireFailure(prepare, wire.Failure_UNAVAILABLE, true)
	l.applyAll()
	require.Equal(t, wire.TransactionState_ABORTED, l.replies[0].GetRecoveryAnswer().GetState().GetState())
}

// Applying such a resolve would panic on every replica, at every restart.
func TestOutcomeThatContradictsTheLogIsIgnored(t *testing.T) {
	l, prepare := newLeaderInDoubt(t)
	l.resolve(prepare, 199)
	l.answerRecovery(prepare, wire.TransactionState_COMMITTED, 199)
	l.answerRecovery(prepare, wire.TransactionState_COMMITTED, 0)
	require.Empty(t, l.proposals)

	l, parts := newLeftLeader(t), newParts(1, "bc", withTwoRegions)
	l.prepare(200, parts...)
	l.resolve(parts[0], 210)
	l.applyNext()
	for _, commitTimestamp := range []kv.Timestamp{0, 220} {
		successor := l.electSuccessor()
		successor.resolve(parts[0], commitTimestamp)
		successor.advanceTime(0)
		successor.applyAll()
		require.Equal(t, "value", successor.read("c", 210))
	}
}

func TestParticipantWithAPartialListPollsTheFirstForTheOutcome(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"))
	prepare.Participants = []*wire.Participant{{RegionId: rightRegionID}, {RegionId: leftRegionID}, {RegionId: wire.UnlistedRegionID}}
	prepare.ParticipantCount = 100
	l.send(prepare)
	require.EqualValues(t, 100, l.findGrantRequest(prepare).ParticipantCount)
	l.prepare(200, prepare)
	l = l.electSuccessor()
	for range 10 {
		l.queries = nil
		l.advanceTime(maxRecoveryDelay)
		require.Len(t, l.queries, 1)
		require.EqualValues(t, rightRegionID, l.queries[0].RegionId)
		l.answerRecovery(prepare, wire.TransactionState_PREPARED, 200)
		require.Equal(t, lockedValue, l.read("b", 200))
	}
	l.answerRecovery(prepare, wire.TransactionState_COMMITTED, 210)
	require.Equal(t, []string{"", "value"}, []string{l.read("b", 209), l.read("b", 210)})
}

func TestRecentLowerBoundExcludesOnlyTransactionsBeyondTheRetention(t *testing.T) {
	l, _ := newLeaderInDoubt(t)
	requireBounds := func(expected ...kv.Timestamp) {
		t.Helper()
		minSnapshot, lowerBound := l.GetRecentLowerBound()
		require.Equal(t, expected, []kv.Timestamp{minSnapshot, lowerBound})
	}
	requireBounds(0, 199)
	later := kv.Timestamp(2 * testRetention.Microseconds())
	l.prepare(later+10, newPrepare(2, withWrites("c"), withTwoRegions, withSnapshot(later)))
	requireBounds(testSnapshot+1, later+9)
}
