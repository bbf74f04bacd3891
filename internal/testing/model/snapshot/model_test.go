package snapshot

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

func TestProtocolIsSafe(t *testing.T) {
	model.RequireSafe(t, &protocol{logLength: 4}, goalRowsAhead, goalResumption, goalDividedKey)
}

func TestProtocolIsSafeWithALongerLog(t *testing.T) {
	model.SkipUnlessLarge(t)
	model.RequireSafe(t, &protocol{logLength: maxLogLength}, goalRowsAhead, goalResumption, goalDividedKey)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, defect := range []defect{applyKeepsPartial, pieceKeepsWrittenMark, senderBehindState, newStateKeepsOldPieces, sweepBetweenPieces, omissionBeforeState} {
		t.Run(string(defect), func(t *testing.T) { model.RequireViolation(t, &protocol{logLength: 4, defect: defect}, exactReads) })
	}
}
