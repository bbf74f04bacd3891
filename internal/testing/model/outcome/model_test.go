package outcome

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

func TestProtocolIsSafe(t *testing.T) {
	for name, p := range map[string]*protocol{
		"commit":      {participantCount: 2, isCommitted: true},
		"abort":       {participantCount: 2},
		"wide-commit": {participantCount: 3, isWide: true, isCommitted: true},
		"wide-abort":  {participantCount: 3, isWide: true},
	} {
		t.Run(name, func(t *testing.T) { model.RequireSafe(t, p, goalGrandchild) })
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for defect, expected := range map[defect]model.Property{
		parentOmitsChild:        retention,
		watermarkIgnoresChild:   retention,
		dropWithoutSettlement:   retention,
		childOmitsWholeList:     retention,
		settlementWaitsForDrops: termination,
	} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, &protocol{participantCount: 3, isWide: true, isCommitted: true, defect: defect}, expected)
		})
	}
}
