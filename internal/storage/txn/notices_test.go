package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

func TestNoticeLeavesOnlyOnceThePrepareIsApplied(t *testing.T) {
	l, parts := newLeftLeader(t), newParts(1, "bc", withNotices)
	l.send(parts...)
	l.takeAnswer(parts[0])
	l.grant(parts[0], 200)
	l.applyNext()
	require.Empty(t, l.replies)
	l.applyNext()
	l.requireState(parts[0], wire.TransactionState_PREPARED, 200)
	require.Len(t, l.replies, 1)
	notice := l.replies[0].GetRecoveryAnswer()
	require.Equal(t, []uint64{leftRegionID, rightRegionID, 200}, []uint64{notice.Query.RegionId, notice.Query.AskingRegionId, notice.State.Timestamp})
}

func TestNoticesCommitWithoutTheCoordinator(t *testing.T) {
	for name, isNoticeEarly := range map[string]bool{"notice before the prepare": true, "notice after the prepare": false} {
		t.Run(name, func(t *testing.T) {
			l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withNotices)
			l.send(prepare)
			l.grant(prepare, 200)
			steps := []func(){func() { l.applyNext() }, func() { l.answerRecovery(prepare, wire.TransactionState_PREPARED, 210) }}
			if isNoticeEarly {
				steps[0], steps[1] = steps[1], steps[0]
			}
			steps[0]()
			require.Equal(t, lockedValue, l.read("b", 210))
			steps[1]()
			require.Equal(t, []string{"", "value"}, []string{l.read("b", 209), l.read("b", 210)})
			require.False(t, l.proposals[0].isUrgent)
			require.Empty(t, l.queries)
		})
	}
}

func TestOlderContenderGetsItsLocksWithoutTheCoordinatorOfTheYounger(t *testing.T) {
	left, right := newLeftLeader(t), newLeader(t, rightRegionID, 1, nil)
	inRightRegion := func(prepare *wire.Prepare) { prepare.RegionId = rightRegionID }
	olderLeft, olderRight := newPrepare(1, withWrites("b"), withNotices), newPrepare(1, withWrites("n"), withNotices, inRightRegion)
	youngerLeft, youngerRight := newPrepare(2, withWrites("b"), withNotices), newPrepare(2, withWrites("n"), withNotices, inRightRegion)
	left.send(olderLeft, youngerLeft)
	right.send(youngerRight, olderRight)
	left.requireFailure(youngerLeft, wire.Failure_CONFLICT, true)
	require.Nil(t, right.findGrantRequest(olderRight))

	require.Len(t, left.replies, 1)
	notice := left.replies[0].GetResolve()
	require.EqualValues(t, rightRegionID, notice.GetRegionId())
	right.ReceiveResolve(notice)
	right.resumeAllWaiters()
	right.requireState(youngerRight, wire.TransactionState_ABORTED, 0)
	require.NotNil(t, right.findGrantRequest(olderRight))
	require.Empty(t, right.replies)
}

func TestRefusalWithoutAConflictSendsNoNotice(t *testing.T) {
	l, prepare := newLeftLeader(t), newPrepare(1, withWrites("b"), withNotices)
	l.hasQuorum = false
	l.send(prepare)
	l.requireFailure(prepare, wire.Failure_NOT_LEADER, true)
	require.Empty(t, l.replies)
}
