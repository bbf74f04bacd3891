package merge

import "github.com/readset/readset/internal/testing/model"

const (
	chainLength = 3

	everyKeyOwned     model.Property = "the regions that are not absorbed cover the keys once"
	oneSkippedMerge   model.Property = "a snapshot replaces at most one other local region, which is frozen for its recipient"
	slowStoreCaughtUp model.Property = "a state without steps has no frozen region, and no replica of an absorbed region"

	goalAbsorbedTarget = "a source is frozen for a target that has been absorbed"
	goalWholeChain     = "the first region has absorbed both others"

	acknowledgeBeforeTarget defect = "freeze-is-acknowledged-before-the-target-has-caught-up"
	frozenTargetMerges      defect = "frozen-target-applies-a-merge"
	absorberSilent          defect = "nobody-reports-the-abort-for-an-absorbed-target"
)

// attemptID names a target by its index in the chain, and its generation, which is 0 for no attempt.
type attemptID struct {
	target, generation uint8
}

// descriptor is the state of one region of the chain. It has the keys from its index to end.
type descriptor struct {
	end, generation uint8
	frozenFor       attemptID
	// mergedFor is the attempt with which it last absorbed a region, whose index is lastSource.
	mergedFor  attemptID
	lastSource uint8
}

// chainRegion has the descriptor after each committed entry, and the slow store's replica.
type chainRegion struct {
	log                     [maxLogLength]descriptor
	lastIndex, appliedIndex uint8
	isAbsorbed, isDestroyed bool
	acknowledged            attemptID
	// requestedMerge is an attempt of this source that its target has yet to log.
	requestedMerge attemptID
	abortCount     uint8
}

func (r *chainRegion) getCommitted() descriptor { return r.log[r.lastIndex] }
func (r *chainRegion) getApplied() descriptor   { return r.log[r.appliedIndex] }

func (r *chainRegion) commit(next descriptor) {
	r.lastIndex++
	r.log[r.lastIndex] = next
}

type chainState struct {
	regions   [chainLength]chainRegion
	violation model.Property
}

// chainProtocol has three neighbors merge in any order, so that the middle region is a source and a target at once. It takes an
// acknowledgement to be durable, which replicaProtocol checks.
type chainProtocol struct {
	maxAbortCount uint8 // of each target
	defect        defect
}

func (*chainProtocol) GetInitialState() (s chainState) {
	for index := range s.regions {
		s.regions[index].log[0] = descriptor{end: uint8(index) + 1, generation: 1}
	}
	return s
}

func (p *chainProtocol) AddSteps(s chainState, steps *model.Steps[chainState]) {
	for index := range uint8(chainLength) {
		if !s.regions[index].isAbsorbed {
			p.addTargetLogSteps(s, index, steps)
			p.addSourceLogSteps(s, index, steps)
		}
		if !s.regions[index].isDestroyed {
			p.addAcknowledgementSteps(s, index, steps)
			p.addCatchUpSteps(s, index, steps)
			p.addNoticeSteps(s, index, steps)
		}
	}
}

func (p *chainProtocol) addTargetLogSteps(s chainState, index uint8, steps *model.Steps[chainState]) {
	target := s.regions[index].getCommitted()
	if target.end == chainLength {
		return
	}
	attempt, source := attemptID{index, target.generation}, s.regions[target.end].getCommitted()
	if source.frozenFor == (attemptID{}) {
		next, frozen := s, source
		frozen.frozenFor = attempt
		next.regions[target.end].commit(frozen)
		steps.Add(next, "region %d freezes for region %d", target.end, index)
	}
	if target.frozenFor != (attemptID{}) && p.defect != frozenTargetMerges {
		return
	}
	if s.regions[index].abortCount < p.maxAbortCount {
		next, aborted := s, target
		aborted.generation++
		next.regions[index].commit(aborted)
		next.regions[index].abortCount++
		steps.Add(next, "region %d raises its generation", index)
	}
	if s.regions[target.end].requestedMerge == attempt {
		s.regions[target.end].isAbsorbed = true
		s.regions[index].commit(descriptor{source.end, max(target.generation, source.generation) + 1, target.frozenFor, attempt, target.end})
		steps.Add(s, "region %d absorbs region %d", index, target.end)
	}
}

func (p *chainProtocol) addSourceLogSteps(s chainState, index uint8, steps *model.Steps[chainState]) {
	source := s.regions[index].getCommitted()
	attempt := source.frozenFor
	if attempt == (attemptID{}) {
		return
	}
	if s.regions[index].acknowledged == attempt {
		next := s
		next.regions[index].requestedMerge = attempt
		steps.Add(next, "region %d asks for the merge", index)
	}
	if target := &s.regions[attempt.target]; target.isAbsorbed && p.defect != absorberSilent || !target.isAbsorbed && target.getCommitted().generation > attempt.generation {
		source.frozenFor = attemptID{}
		s.regions[index].commit(source)
		steps.Add(s, "region %d thaws", index)
	}
}

func (p *chainProtocol) addAcknowledgementSteps(s chainState, index uint8, steps *model.Steps[chainState]) {
	attempt := s.regions[index].getApplied().frozenFor
	target := &s.regions[attempt.target]
	if attempt != (attemptID{}) && (!target.isDestroyed && target.getApplied().generation == attempt.generation || p.defect == acknowledgeBeforeTarget) {
		s.regions[index].acknowledged = attempt
		steps.Add(s, "the slow replica of region %d acknowledges its freeze", index)
	}
}

func (*chainProtocol) addCatchUpSteps(s chainState, index uint8, steps *model.Steps[chainState]) {
	r := s.regions[index]
	if r.appliedIndex == r.lastIndex {
		return
	}
	applied := r.getApplied()
	next := s
	next.regions[index].appliedIndex++
	if entry := next.regions[index].getApplied(); entry.end > applied.end {
		source := &next.regions[entry.lastSource]
		if local := source.getApplied(); source.isDestroyed || local.frozenFor != entry.mergedFor || local.end != entry.end {
			next.violation = localSource
		}
		source.isDestroyed = true
	}
	steps.Add(next, "the slow replica of region %d applies an entry", index)

	s.regions[index].appliedIndex = r.lastIndex
	if end := r.getCommitted().end; end > applied.end {
		source := &s.regions[applied.end]
		if local := source.getApplied(); source.isDestroyed || local.frozenFor == (attemptID{}) || local.frozenFor.target != index || local.end != end {
			s.violation = oneSkippedMerge
		}
		source.isDestroyed = true
	}
	steps.Add(s, "the slow replica of region %d installs a snapshot", index)
}

func (p *chainProtocol) addNoticeSteps(s chainState, index uint8, steps *model.Steps[chainState]) {
	attempt := s.regions[index].getApplied().frozenFor
	target := &s.regions[attempt.target]
	isAwaited := attempt != attemptID{} && !target.isDestroyed && target.getApplied().generation <= attempt.generation
	if s.regions[index].isAbsorbed && (!isAwaited || p.defect == noticeDestroysSource) {
		s.regions[index].isDestroyed = true
		steps.Add(s, "a notice destroys the slow replica of region %d", index)
	}
}

func (*chainProtocol) FindViolation(s *chainState, isTerminal bool) model.Property {
	var end uint8
	for index, r := range s.regions {
		switch {
		case isTerminal && (r.isAbsorbed != r.isDestroyed || !r.isAbsorbed && r.getCommitted().frozenFor != attemptID{}):
			return slowStoreCaughtUp
		case r.isAbsorbed:
		case uint8(index) != end:
			return everyKeyOwned
		default:
			end = r.getCommitted().end
		}
	}
	return s.violation
}

func (*chainProtocol) VisitGoals(s *chainState, visit func(string, bool)) {
	last := s.regions[chainLength-1]
	visit(goalAbsorbedTarget, !last.isAbsorbed && last.getCommitted().frozenFor.target == 1 && s.regions[1].isAbsorbed)
	visit(goalWholeChain, s.regions[0].getCommitted().end == chainLength)
}
