package merge

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

var allRegions = model.NewSet(targetID, sourceID, otherID)

func TestReplicasAgreeOnEachAttempt(t *testing.T) {
	model.RequireSafe(t, &replicaProtocol{attemptCount: 2, writeCount: 2}, goalLateAttempts, goalLostRace, goalLateFreeze)
}

func TestReplicasAgreeOnThreeAttempts(t *testing.T) {
	model.SkipUnlessLarge(t)
	model.RequireSafe(t, &replicaProtocol{attemptCount: 3, writeCount: 1}, goalLateAttempts, goalLostRace, goalLateFreeze)
}

func TestEachRuleOfReplicasIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		mergeWithoutEveryReplica: noStaleRead,
		acknowledgeBeforeSync:    noStaleRead,
		acknowledgementReused:    noStaleRead,
		thawOnTimeout:            singleOwner,
		thawIgnoresAttempt:       singleOwner,
		mergeIgnoresGeneration:   singleOwner,
		snapshotInTwoSteps:       localSource,
		noticeDestroysSource:     localSource,
		snapshotKeepsSource:      noFrozenState,
	} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, &replicaProtocol{attemptCount: 2, writeCount: 1, defect: defect}, expected)
		})
	}
}

func TestChainOfThreeMergesInAnyOrder(t *testing.T) {
	model.RequireSafe(t, &chainProtocol{maxAbortCount: 1}, goalAbsorbedTarget, goalWholeChain)
}

func TestEachRuleOfChainsIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		acknowledgeBeforeTarget: oneSkippedMerge,
		frozenTargetMerges:      localSource,
		noticeDestroysSource:    localSource,
		absorberSilent:          slowStoreCaughtUp,
	} {
		t.Run(string(defect), func(t *testing.T) { model.RequireViolation(t, &chainProtocol{defect: defect}, expected) })
	}
}

func TestTransactionHasOneOutcome(t *testing.T) {
	model.RequireSafe(t, &transactionProtocol{participants: allRegions}, goalAbsorbedCommit, goalAbsorbedRefusal)
	model.RequireSafe(t, &transactionProtocol{participants: model.NewSet(targetID, sourceID)}, goalAbsorbedCommit, goalAbsorbedRefusal)
	model.RequireSafe(t, &transactionProtocol{participants: model.NewSet(sourceID, otherID)}, goalAbsorbedCommit)
}

func TestEachRuleOfTransactionsIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		targetAnswersWithOwnPrepare: atomicity,
		mergeDropsOutcomes:          atomicity,
		freezeWithPrepare:           atomicity,
		frozenSourcePrepares:        atomicity,
		absorbedIDUnanswered:        termination,
		absorbedIDWithoutWatermark:  termination,
	} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, &transactionProtocol{participants: allRegions, defect: defect}, expected)
		})
	}
}

func TestRequestsAndFrontiersOutlastMergesAndSplits(t *testing.T) {
	model.RequireSafe(t, &summaryProtocol{}, goalResplit)
}

func TestEachRuleOfSummariesIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		mergeKeepsMaxRequestTime: atMostOnce,
		mergeKeepsRequestFloor:   atMostOnce,
		mergeKeepsVersionFloor:   readAboveFloor,
		mergeKeepsHistoryFloor:   completeFrontier,
		mergeDropsHistory:        completeFrontier,
	} {
		t.Run(string(defect), func(t *testing.T) { model.RequireViolation(t, &summaryProtocol{defect: defect}, expected) })
	}
}
