package fence

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

var (
	failover   = protocol{leaderCount: 2, transactionCount: 2, timestampCount: 4, hasFailover: true}
	reelection = protocol{leaderCount: 3, transactionCount: 2, timestampCount: 3}
	split      = protocol{leaderCount: 3, transactionCount: 1, timestampCount: 3, hasSplit: true, hasFailover: true}
	ingestion  = protocol{leaderCount: 3, timestampCount: 5, hasSplit: true, hasFailover: true, hasIngestion: true}
)

func TestProtocolIsSafe(t *testing.T) {
	t.Run("failover", func(t *testing.T) { model.RequireSafe(t, failover, goalDeposedRead, goalUnmarked) })
	t.Run("split", func(t *testing.T) { model.RequireSafe(t, split, goalEarlyChild) })
	t.Run("ingestion", func(t *testing.T) { model.RequireSafe(t, ingestion, goalIngestion) })
}

func TestProtocolIsSafeWithLargeBounds(t *testing.T) {
	model.SkipUnlessLarge(t)
	for _, bounds := range []protocol{
		{leaderCount: 2, transactionCount: 3, timestampCount: 4, hasFailover: true},
		{leaderCount: 3, transactionCount: 2, timestampCount: 4, hasFailover: true},
		{leaderCount: 3, transactionCount: 2, timestampCount: 3, hasFailover: true, hasSplit: true},
		{leaderCount: 4, transactionCount: 1, timestampCount: 4, hasFailover: true, hasSplit: true},
	} {
		model.RequireSafe(t, bounds, goalDeposedRead)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for defect, bounds := range map[defect]protocol{
		noConfirmation:      failover,
		noMarks:             failover,
		markPerMessage:      failover,
		unacceptedGrant:     failover,
		fenceWithoutStart:   failover,
		olderPair:           failover,
		confirmedAtProposal: failover,
		lateReadIndex:       failover,
		noOwnTermEntry:      failover,
		markPerStore:        reelection,
		childWithoutMarks:   split,
		noSplitBlock:        split,
		unfencedIngestion:   ingestion,
	} {
		bounds.defect = defect
		t.Run(string(defect), func(t *testing.T) { model.RequireViolation(t, bounds, exactReads) })
	}
}
