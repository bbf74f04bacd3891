package home

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

func TestProtocolIsSafe(t *testing.T) {
	t.Run("correct-clock", func(t *testing.T) {
		model.RequireSafe(t, &protocol{}, goalOtherRule, goalMerge, goalUpgrade, goalExpiration)
	})
	t.Run("clock-ahead", func(t *testing.T) {
		model.RequireSafe(t, &protocol{isDatedAhead: true}, goalOtherRule, goalMerge, goalUpgrade, goalExpiration, goalRestore)
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	for broken, expected := range map[protocol]model.Property{
		{defect: serverEvaluatesRule}:                      atMostOnce,
		{defect: homeNotStored}:                            atMostOnce,
		{defect: sendBeforeStore}:                          atMostOnce,
		{defect: publishBeforeUpgrade}:                     acceptance,
		{defect: dropDeletesRecords}:                       atMostOnce,
		{defect: splitForgetsFloor}:                        atMostOnce,
		{defect: splitForgetsMaxTime}:                      atMostOnce,
		{defect: mergeKeepsLeftFloor}:                      atMostOnce,
		{defect: mergeKeepsLeftMaxTime}:                    atMostOnce,
		{defect: restoreExpiresOnlyHash}:                   atMostOnce,
		{defect: backupOmitsHome, isDatedAhead: true}:      atMostOnce,
		{defect: acceptBeforeUpgrade, isDatedAhead: true}:  atMostOnce,
		{defect: restoreBeforeUpgrade, isDatedAhead: true}: atMostOnce,
	} {
		t.Run(string(broken.defect), func(t *testing.T) { model.RequireViolation(t, &broken, expected) })
	}
}
