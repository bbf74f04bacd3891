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
