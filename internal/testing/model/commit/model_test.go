package commit

import (
	"testing"

	"github.com/readset/readset/internal/testing/model"
)

var (
	oneWriter    = [transactionCount]footprint{{writes, writes}}
	readAndWrite = [transactionCount]footprint{{reads, writes}}
	writeSkew    = [transactionCount]footprint{{reads, writes}, {writes, reads}}
	lostUpdate   = [transactionCount]footprint{{reads | writes, writes}, {reads | writes, writes}}
	// The second transaction has one region.
	overwrite = [transactionCount]footprint{{reads, writes}, {reads | writes, 0}}
)

type scenario struct {
	name       string
	footprints [transactionCount]footprint
	budget     budget
	entryCount uint8
	goals      []string
}

func requireSafeScenarios(t *testing.T, scenarios []scenario) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			model.RequireSafe(t, &protocol{footprints: s.footprints, budget: s.budget, entryCount: s.entryCount}, s.goals...)
		})
	}
}

func TestProtocolIsSafe(t *testing.T) {
	requireSafeScenarios(t, []scenario{
		{"one-writer", oneWriter, budget{electionCount: 2, extraGrantCount: 1, floorCount: 2}, 2, []string{goalDifferentGrants, goalDroppedOutcome}},
		{"read-and-write", readAndWrite, budget{electionCount: 1, extraGrantCount: 1, floorCount: 2}, 2, []string{goalDroppedOutcome}},
		{"write-skew", writeSkew, budget{electionCount: 1}, 1, []string{goalBothCommit, goalTwoPrepares}},
		{"overwrite", overwrite, budget{electionCount: 1, extraGrantCount: 1}, 2, []string{goalBothCommit, goalDifferentGrants}},
	})
}

func TestProtocolIsSafeWithLargeBounds(t *testing.T) {
	model.SkipUnlessLarge(t)
	requireSafeScenarios(t, []scenario{
		{"one-writer", oneWriter, budget{electionCount: 4, extraGrantCount: 1, floorCount: 2}, 3, []string{goalDifferentGrants, goalDroppedOutcome}},
		{"write-skew-with-extra-grant", writeSkew, budget{electionCount: 1, extraGrantCount: 1}, 2, []string{goalTwoPrepares, goalDifferentGrants}},
		{"write-skew-with-two-elections", writeSkew, budget{electionCount: 2}, 2, []string{goalBothCommit, goalTwoPrepares}},
		{"lost-update-with-floor", lostUpdate, budget{electionCount: 1, floorCount: 1}, 2, []string{goalTwoPrepares, goalDroppedOutcome}},
		{"overwrite", overwrite, budget{electionCount: 2, extraGrantCount: 1, floorCount: 1}, 2, []string{goalBothCommit, goalDroppedOutcome}},
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	for defect, test := range map[defect]struct {
		footprints [transactionCount]footprint
		budget     budget
		expected   model.Property
	}{
		noSharedLocks:                {overwrite, budget{}, serializability},
		noValidation:                 {overwrite, budget{}, serializability},
		noGathering:                  {overwrite, budget{}, exactReads},
		prefetchedGrant:              {oneWriter, budget{}, realTimeOrder},
		commitAtOwnGrant:             {oneWriter, budget{extraGrantCount: 1}, atomicity},
		noticeAtProposal:             {oneWriter, budget{}, atomicity},
		noticesBeforeOwnPrepare:      {oneWriter, budget{}, atomicity},
		prepareWithoutTerm:           {oneWriter, budget{electionCount: 1}, exactReads},
		refusalForgotten:             {oneWriter, budget{}, atomicity},
		refusalAfterProposal:         {oneWriter, budget{}, atomicity},
		locksLost:                    {oneWriter, budget{electionCount: 1}, exactReads},
		sharedLocksLost:              {overwrite, budget{electionCount: 1, extraGrantCount: 1}, serializability},
		missingRecordIsRefusal:       {oneWriter, budget{}, atomicity},
		noRefusalEntry:               {oneWriter, budget{electionCount: 1}, termination},
		applyIgnoresRefusal:          {oneWriter, budget{}, atomicity},
		applyIgnoresFloor:            {oneWriter, budget{floorCount: 1}, atomicity},
		earlyResolveForgotten:        {oneWriter, budget{electionCount: 1}, atomicity},
		earlyResolveDeletesPrepare:   {oneWriter, budget{electionCount: 1}, termination},
		tooOldAbortsEarly:            {oneWriter, budget{electionCount: 1, floorCount: 1}, exactReads},
		tooOldIsRefusal:              {oneWriter, budget{floorCount: 1}, atomicity},
		coordinatorAbortsTooOld:      {oneWriter, budget{floorCount: 1}, atomicity},
		refusalBelowFloor:            {oneWriter, budget{floorCount: 1}, atomicity},
		dropWithoutFloor:             {oneWriter, budget{floorCount: 1}, atomicity},
		dropWithoutWatermark:         {oneWriter, budget{floorCount: 1}, atomicity},
		watermarkOfUnsafeLeader:      {oneWriter, budget{electionCount: 1, floorCount: 1}, atomicity},
		watermarkIgnoresSharedLocks:  {readAndWrite, budget{floorCount: 1}, atomicity},
		watermarkIgnoresEarlyResolve: {oneWriter, budget{electionCount: 1, floorCount: 1}, atomicity},
		watermarkAtProposal:          {oneWriter, budget{electionCount: 1, floorCount: 1}, atomicity},
	} {
		t.Run(string(defect), func(t *testing.T) {
			model.RequireViolation(t, &protocol{footprints: test.footprints, budget: test.budget, entryCount: 2, defect: defect}, test.expected)
		})
	}
}

func TestEveryParticipantMustCheckValidity(t *testing.T) {
	checked := protocol{footprints: overwrite, budget: budget{electionCount: 1, extraGrantCount: 1}, entryCount: 1, validUntil: 3}
	model.RequireSafe(t, &checked, goalBothCommit, goalDifferentGrants)
	checked.defect = validityCheckedOnce
	model.RequireViolation(t, &checked, validity)
}
