package merge

import "github.com/readset/readset/internal/testing/model"

const (
	targetID = iota
	sourceID
	otherID
	regionCount

	atomicity   model.Property = "a transaction that commits in one region is prepared in all, and aborted in none"
	termination model.Property = "a state without steps has no prepare and no commit's outcome"

	goalAbsorbedCommit  = "a region in doubt learns of the commit from an outcome that the target has absorbed"
	goalAbsorbedRefusal = "the target aborts its own prepare since the source never had one"

	targetAnswersWithOwnPrepare defect = "target-answers-for-the-source-with-its-own-prepare"
	mergeDropsOutcomes          defect = "merge-drops-the-outcomes"
	freezeWithPrepare           defect = "source-freezes-with-a-prepare"
	frozenSourcePrepares        defect = "frozen-source-accepts-a-prepare"
	absorbedIDUnanswered        defect = "nobody-answers-for-the-source"
	absorbedIDWithoutWatermark  defect = "nobody-reports-the-watermark-of-the-source"
)

type phase uint8

const (
	separate phase = iota
	frozen
	merged
)

// record is what is stored of one transaction under one region id.
type record uint8

const (
	absent record = iota
	prepared
	committed
	aborted // or refused
	dropped // a commit below the floor
)

type transactionState struct {
	phase   phase
	records [regionCount]record
	// The regions that have answered that they are prepared, and those whose reported watermark is above the commit.
	reportedPrepares, reportedWatermarks model.Set

	hasUsedAbsorbedCommit, hasUsedAbsorbedRefusal bool
}

// transactionProtocol has no coordinator, which knows no more than a participant that recovers.
type transactionProtocol struct {
	participants model.Set
	defect       defect
}

func (*transactionProtocol) GetInitialState() transactionState { return transactionState{} }

func (p *transactionProtocol) AddSteps(s transactionState, steps *model.Steps[transactionState]) {
	p.addMergeSteps(s, steps)
	for regionID := range p.participants.All() {
		next := s
		switch isOpen := regionID != sourceID || s.phase == separate; s.records[regionID] {
		case absent:
			if isOpen || s.phase == frozen && p.defect == frozenSourcePrepares {
				next.records[regionID] = prepared
				steps.Add(next, "region %d prepares", regionID)
			}
		case prepared:
			if isOpen {
				p.addRecoverySteps(s, regionID, steps)
			}
		case committed:
			if isOpen || s.phase == frozen || p.defect != absorbedIDWithoutWatermark {
				next.reportedWatermarks.Add(regionID)
			}
			if s.reportedWatermarks == p.participants {
				next.records[regionID] = dropped
			}
			steps.Add(next, "region %d reports its watermark, and drops the outcome if all have", regionID)
		case aborted, dropped:
		}
	}
}

func (p *transactionProtocol) addMergeSteps(s transactionState, steps *model.Steps[transactionState]) {
	source := &s.records[sourceID]
	if s.phase == separate && (*source != prepared || p.defect == freezeWithPrepare) {
		s.phase = frozen
		steps.Add(s, "the source freezes")
	} else if s.phase == frozen {
		s.phase = separate
		steps.Add(s, "the source thaws")
		s.phase = merged
		if *source == prepared || p.defect == mergeDropsOutcomes {
			*source = absent
		}
		steps.Add(s, "the target absorbs the source")
	}
}

// answerQuery returns absent if no answer comes.
func (p *transactionProtocol) answerQuery(s *transactionState, regionID uint8) record {
	isAbsorbed := regionID == sourceID && s.phase == merged
	switch {
	case isAbsorbed && p.defect == absorbedIDUnanswered:
		return absent
	case s.records[regionID] != absent:
	case isAbsorbed && (s.records[targetID] == committed || s.records[targetID] == prepared && p.defect == targetAnswersWithOwnPrepare):
		return s.records[targetID] // they share one table
	case isAbsorbed:
		return aborted
	case regionID != sourceID || s.phase == separate: // a frozen region logs no refusal
		s.records[regionID] = aborted
	}
	return s.records[regionID]
}

func (p *transactionProtocol) addRecoverySteps(s transactionState, regionID uint8, steps *model.Steps[transactionState]) {
	for queriedID := range p.participants.All() {
		next, isAbsorbed := s, queriedID == sourceID && s.phase == merged
		switch p.answerQuery(&next, queriedID) {
		case absent:
		case prepared:
			next.reportedPrepares.Add(queriedID)
		case committed:
			next.records[regionID], next.hasUsedAbsorbedCommit = committed, isAbsorbed
		case aborted, dropped:
			next.records[regionID], next.hasUsedAbsorbedRefusal = aborted, isAbsorbed && regionID == targetID
		}
		steps.Add(next, "region %d asks region %d", regionID, queriedID)
	}
	if s.reportedPrepares == p.participants {
		s.records[regionID] = committed
		steps.Add(s, "region %d commits, since all are prepared", regionID)
	}
}

func (p *transactionProtocol) FindViolation(s *transactionState, isTerminal bool) model.Property {
	var counts [dropped + 1]int
	for regionID := range p.participants.All() {
		counts[s.records[regionID]]++
	}
	switch {
	case counts[committed]+counts[dropped] > 0 && counts[absent]+counts[aborted] > 0:
		return atomicity
	case isTerminal && counts[prepared]+counts[committed] > 0:
		return termination
	}
	return ""
}

func (*transactionProtocol) VisitGoals(s *transactionState, visit func(string, bool)) {
	visit(goalAbsorbedCommit, s.hasUsedAbsorbedCommit)
	visit(goalAbsorbedRefusal, s.hasUsedAbsorbedRefusal)
}
