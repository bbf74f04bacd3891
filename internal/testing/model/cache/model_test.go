package cache

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

var goals = []string{goalUpdatedEntry, goalLimitedEntry, goalAbortIgnored}

func TestProtocolIsSafe(t *testing.T) {
	model.RequireSafe(t, protocol{timestampCount: 3, fillCount: 1}, goals...)
}

func TestProtocolIsSafeWithLargeBounds(t *testing.T) {
	model.SkipUnlessLarge(t)
	model.RequireSafe(t, protocol{timestampCount: 3, fillCount: 2}, goals...)
	model.RequireSafe(t, protocol{timestampCount: 4, fillCount: 1}, goals...)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		noHold:            exactAnswers,
		answerReleasesAll: exactAnswers,
		fillIgnoresLog:    exactAnswers,
		logAtFillStart:    exactAnswers,
		onlySkippedLogged: exactAnswers,
		fillBelowLog:      exactAnswers,
		noGapHold:         exactAnswers,
		gapNotLogged:      exactAnswers,
		resetKeepsFloor:   exactAnswers,
		resetKeepsEntry:   exactAnswers,
		skipWithoutMark:   noMissedMark,
		evictionEndsHolds: noMissedMark,
		noCheckOnRegister: noMissedMark,
		registerBelowLog:  noMissedMark,
		lockedKeyDropped:  exactAnswers,
		resetWithoutMark:  noMissedMark,

		spanSkipKeepsFloor:  exactAnswers,
		fillFollowsNothing:  exactAnswers,
		queryFollowsNothing: noMissedMark,
	} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, protocol{timestampCount: 3, fillCount: 1, defect: defect}, expected)
		})
	}
}
