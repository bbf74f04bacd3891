package feed

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

var goals = []string{goalLateGrant, goalHigherGrant, goalUnconfirmedHistory, goalGapAnswer}

func TestProtocolIsSafe(t *testing.T) {
	model.RequireSafe(t, protocol{leaderCount: 2, transactionCount: 2, timestampCount: 4}, goals...)
}

func TestProtocolIsSafeWithLargeBounds(t *testing.T) {
	model.SkipUnlessLarge(t)
	model.RequireSafe(t, protocol{leaderCount: 3, transactionCount: 2, timestampCount: 5}, goals...)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		noGathering:       completeFrames,
		noGap:             completeFrames,
		framePastLast:     completeFrames,
		noConfirmation:    completeAnswers,
		noLockWait:        completeAnswers,
		ungrantedLock:     completeAnswers,
		onlyEqualGrant:    completeAnswers,
		historyAnswersGap: completeAnswers,
		noReset:           completeAnswers,
		gapBeforeElection: completeAnswers,
		locksLost:         completeAnswers,
	} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, protocol{leaderCount: 2, transactionCount: 2, timestampCount: 3, defect: defect}, expected)
		})
	}
}

func TestRelayIsSafe(t *testing.T) {
	model.RequireSafe(t, relayProtocol{timestampCount: 5}, goalRelayedDeposed, goalRelayAfterGap)
}

func TestEachRelayRuleIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		relayJoinsGap:     completeFrames,
		relayBelowFloor:   completeFrames,
		relayEndsAtClock:  completeFrames,
		relayTrustsAnswer: completeFrames,
		relayKeepsFence:   soundFence,
	} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, relayProtocol{timestampCount: 3, defect: defect}, expected)
		})
	}
}
