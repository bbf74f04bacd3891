package timestamp

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

var goals = []string{goalTwoTerms, goalDeposedOracle, goalRepeatedGrant, goalRemovedLeader}

func TestProtocolIsSafe(t *testing.T) {
	model.RequireSafe(t, protocol{termCount: 2, membershipChangeCount: 3, timestampCount: 3}, goals...)
}

func TestProtocolIsSafeWithLargeBounds(t *testing.T) {
	model.SkipUnlessLarge(t)
	model.RequireSafe(t, protocol{termCount: 3, membershipChangeCount: 3, timestampCount: 3}, goals...)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		noWitnesses:         realTimeOrder,
		witnessAfterVote:    realTimeOrder,
		reportBeforeLocks:   realTimeOrder,
		reportOfOtherTerm:   realTimeOrder,
		staleVoters:         realTimeOrder,
		nonVoterCounts:      realTimeOrder,
		noGathering:         realTimeOrder,
		secondLock:          realTimeOrder,
		twoMembershipsAhead: realTimeOrder,
		startBelowCeiling:   uniqueness,
	} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, protocol{termCount: 2, membershipChangeCount: 2, timestampCount: 2, defect: defect}, expected)
		})
	}
}

func TestRelayIsSafe(t *testing.T) {
	model.RequireSafe(t, relayProtocol{timestampCount: 4}, goalAnswerAfterCrash, goalRelayAndDirect, goalRelayedDeposed)
}

func TestEachRelayRuleIsNeeded(t *testing.T) {
	for _, defect := range []defect{joinsSentBatch, relayWithoutVotes, reusedBatchID, anyRelayAnswer} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, relayProtocol{timestampCount: 3, defect: defect}, realTimeOrder)
		})
	}
}
