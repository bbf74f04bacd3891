// Package merge models how a region, the target, absorbs its right neighbor, the source. journal/merges.md has the protocol.
//
// replicaProtocol checks that the two logs agree on each attempt, and that a slow replica ends with the right rows.
// chainProtocol checks a region that is a source and a target at once. The other models therefore take a freeze, a thaw and a merge for one step each: transactionProtocol checks prepares, refusals and outcomes, and
// summaryProtocol checks request records and frontiers.
package merge

import "github.com/readset/readset/internal/testing/model"

// defect removes one rule from the protocol.
type defect string

const (
	maxLogLength = 10

	singleOwner   model.Property = "the source stays frozen once the target has absorbed it"
	localSource   model.Property = "a replica that applies a merge has the source, frozen for that attempt"
	completeRows  model.Property = "a replica that has applied both logs has every write to the source's keys"
	noStaleRead   model.Property = "no replica of the source can serve reads once the target has written its keys"
	noFrozenState model.Property = "a state without steps has no frozen replica"

	goalLateAttempts = "a replica has yet to apply an aborted attempt when a later one has committed"
	goalLostRace     = "the log has a merge after the abort of its attempt"
	goalLateFreeze   = "the source freezes for an attempt that is already aborted"

	mergeWithoutEveryReplica defect = "merge-waits-for-a-quorum-only"
	acknowledgeBeforeSync    defect = "freeze-is-acknowledged-before-its-checkpoint"
	acknowledgementReused    defect = "acknowledgement-names-no-attempt"
	thawOnTimeout            defect = "source-thaws-after-a-timeout"
	thawIgnoresAttempt       defect = "thaw-names-no-attempt"
	mergeIgnoresGeneration   defect = "merge-ignores-the-generation"
	snapshotInTwoSteps       defect = "snapshot-destroys-the-source-first"
	noticeDestroysSource     defect = "removal-notice-destroys-the-source"
	snapshotKeepsSource      defect = "snapshot-keeps-the-source"
)

type commandKind uint8

const (
	write commandKind = iota + 1 // to a key of the source
	// In the log of the source:
	freeze
	thaw
	// In the log of the target. An abort is any entry that raises the generation, such as a split or a change of membership.
	merge
	abort
)

type command struct {
	kind commandKind
	// argument is the number of a write, or else an attempt: the generation of the target at which it began.
	argument uint8
}

type raftLog struct {
	commands [maxLogLength]command
	length   uint8
}

func (l *raftLog) appendCommand(kind commandKind, argument uint8) {
	l.commands[l.length] = command{kind, argument}
	l.length++
}

// replica is on the slow store. A crash returns it to its checkpoint.
type replica struct {
	appliedCount, checkpointCount uint8
	isDestroyed                   bool
}

// replicaState has the committed logs, which the other stores have applied, and one slow store.
type replicaState struct {
	targetLog, sourceLog raftLog
	writeCount           uint8
	// Messages, by attempt. Each command is logged at most once, at any later time.
	requestedFreezes, requestedMerges, requestedThaws, acknowledged model.Set
	loggedFreezes, loggedMerges, loggedThaws                        model.Set

	target, source replica
	rows           model.Set // the writes on the slow store
	lacksSource    bool
}

type replicaProtocol struct {
	attemptCount, writeCount uint8
	defect                   defect
}

func (*replicaProtocol) GetInitialState() replicaState { return replicaState{} }

// getFrozenAttempt returns 0 unless the source is frozen after count commands.
func (p *replicaProtocol) getFrozenAttempt(s *replicaState, count uint8) (attempt uint8) {
	for _, c := range s.sourceLog.commands[:count] {
		if c.kind == freeze && attempt == 0 {
			attempt = c.argument
		} else if c.kind == thaw && (c.argument == attempt || p.defect == thawIgnoresAttempt) {
			attempt = 0
		}
	}
	return attempt
}

// describeTarget returns the target after count commands. mergedAttempt is 0 unless it has absorbed the source.
func (p *replicaProtocol) describeTarget(s *replicaState, count uint8) (generation, mergedAttempt uint8) {
	generation = 1
	for _, c := range s.targetLog.commands[:count] {
		if c.kind == abort {
			generation++
		} else if c.kind == merge && mergedAttempt == 0 && (c.argument == generation || p.defect == mergeIgnoresGeneration) {
			generation, mergedAttempt = generation+1, c.argument
		}
	}
	return generation, mergedAttempt
}

func (p *replicaProtocol) isMerged(s *replicaState, count uint8) bool {
	_, mergedAttempt := p.describeTarget(s, count)
	return mergedAttempt != 0
}

func (p *replicaProtocol) AddSteps(s replicaState, steps *model.Steps[replicaState]) {
	p.addLeaderSteps(s, steps)
	p.addLogSteps(s, steps)
	p.addSourceSteps(s, steps)
	p.addTargetSteps(s, steps)
	s.target.appliedCount, s.source.appliedCount = s.target.checkpointCount, s.source.checkpointCount
	steps.Add(s, "the slow store crashes")
}

func (p *replicaProtocol) addLeaderSteps(s replicaState, steps *model.Steps[replicaState]) {
	generation, mergedAttempt := p.describeTarget(&s, s.targetLog.length)
	frozenAttempt := p.getFrozenAttempt(&s, s.sourceLog.length)
	if mergedAttempt == 0 && generation <= p.attemptCount {
		next := s
		next.requestedFreezes.Add(generation)
		steps.Add(next, "the target begins attempt %d", generation)
		next = s
		next.targetLog.appendCommand(abort, generation)
		steps.Add(next, "the target aborts attempt %d", generation)
	}
	isAcknowledged := s.acknowledged.Contains(frozenAttempt) || p.defect == mergeWithoutEveryReplica || p.defect == acknowledgementReused && s.acknowledged != 0
	if frozenAttempt != 0 && isAcknowledged {
		next := s
		next.requestedMerges.Add(frozenAttempt)
		steps.Add(next, "the source reports that all its replicas are frozen for attempt %d", frozenAttempt)
	}
	for attempt := range s.loggedFreezes.All() {
		if attempt < generation && attempt != mergedAttempt || p.defect == thawOnTimeout {
			next := s
			next.requestedThaws.Add(attempt)
			steps.Add(next, "the source learns that attempt %d has failed", attempt)
		}
	}
	if s.writeCount == p.writeCount {
		return
	}
	s.writeCount++
	if mergedAttempt != 0 {
		s.targetLog.appendCommand(write, s.writeCount)
		steps.Add(s, "the target commits write %d", s.writeCount)
	} else if frozenAttempt == 0 {
		s.sourceLog.appendCommand(write, s.writeCount)
		steps.Add(s, "the source commits write %d", s.writeCount)
	}
}

func (*replicaProtocol) addLogSteps(s replicaState, steps *model.Steps[replicaState]) {
	for attempt := range (s.requestedFreezes &^ s.loggedFreezes).All() {
		next := s
		next.loggedFreezes.Add(attempt)
		next.sourceLog.appendCommand(freeze, attempt)
		steps.Add(next, "the source logs the freeze of attempt %d", attempt)
	}
	for attempt := range (s.requestedThaws &^ s.loggedThaws).All() {
		next := s
		next.loggedThaws.Add(attempt)
		next.sourceLog.appendCommand(thaw, attempt)
		steps.Add(next, "the source logs the thaw of attempt %d", attempt)
	}
	for attempt := range (s.requestedMerges &^ s.loggedMerges).All() {
		next := s
		next.loggedMerges.Add(attempt)
		next.targetLog.appendCommand(merge, attempt)
		steps.Add(next, "the target logs the merge of attempt %d", attempt)
	}
}

func (p *replicaProtocol) addSourceSteps(s replicaState, steps *model.Steps[replicaState]) {
	if s.source.isDestroyed {
		return
	}
	if s.source.appliedCount < s.sourceLog.length {
		next := s
		if c := s.sourceLog.commands[s.source.appliedCount]; c.kind == write {
			next.rows.Add(c.argument)
		}
		next.source.appliedCount++
		steps.Add(next, "the slow source applies command %d", next.source.appliedCount)
	}
	next := s
	if p.defect != acknowledgeBeforeSync {
		next.source.checkpointCount = s.source.appliedCount
	}
	if attempt := p.getFrozenAttempt(&s, s.source.appliedCount); attempt != 0 {
		next.acknowledged.Add(attempt)
	}
	steps.Add(next, "the slow source writes a checkpoint, and acknowledges any freeze")

	if p.isMerged(&s, s.targetLog.length) && (s.target.isDestroyed || p.defect == noticeDestroysSource) {
		s.source, s.rows = replica{isDestroyed: true}, 0
		steps.Add(s, "a removal notice destroys the slow source")
	}
}

func (p *replicaProtocol) addTargetSteps(s replicaState, steps *model.Steps[replicaState]) {
	isMerged := p.isMerged(&s, s.targetLog.length)
	if s.target.appliedCount < s.targetLog.length {
		p.addSnapshotSteps(s, isMerged, steps)
	}
	if s.target.isDestroyed || s.target.appliedCount == s.targetLog.length {
		return
	}
	wasMerged := p.isMerged(&s, s.target.appliedCount)
	if isMerged && !wasMerged {
		next := s
		next.target = replica{isDestroyed: true}
		steps.Add(next, "the target removes its slow replica")
	}
	c := s.targetLog.commands[s.target.appliedCount]
	s.target.appliedCount++
	if c.kind == write {
		s.rows.Add(c.argument)
	} else if !wasMerged && p.isMerged(&s, s.target.appliedCount) {
		s.lacksSource = s.source.isDestroyed || p.getFrozenAttempt(&s, s.source.appliedCount) != c.argument
		s.source, s.target.checkpointCount = replica{isDestroyed: true}, s.target.appliedCount
	}
	steps.Add(s, "the slow target applies command %d", s.target.appliedCount)
}

// addSnapshotSteps also stands for a new replica on a store from which the target was removed.
func (p *replicaProtocol) addSnapshotSteps(s replicaState, isMerged bool, steps *model.Steps[replicaState]) {
	if isMerged && p.defect != snapshotKeepsSource && !s.source.isDestroyed {
		s.source, s.rows = replica{isDestroyed: true}, 0
		if p.defect == snapshotInTwoSteps {
			steps.Add(s, "a snapshot of the target destroys the slow source")
			return
		}
	}
	if isMerged {
		s.rows = model.NewRange(0, s.writeCount)
	}
	s.target = replica{appliedCount: s.targetLog.length, checkpointCount: s.targetLog.length}
	steps.Add(s, "the slow target installs a snapshot")
}

func (p *replicaProtocol) FindViolation(s *replicaState, isTerminal bool) model.Property {
	isMerged, isFrozen := p.isMerged(s, s.targetLog.length), p.getFrozenAttempt(s, s.sourceLog.length) != 0
	isSlowSourceFrozen := p.getFrozenAttempt(s, s.source.appliedCount) != 0
	isCaughtUp := s.target.appliedCount == s.targetLog.length && (isMerged || s.source.appliedCount == s.sourceLog.length)
	switch {
	case isMerged && !isFrozen:
		return singleOwner
	case s.lacksSource:
		return localSource
	case isCaughtUp && s.rows != model.NewRange(0, s.writeCount):
		return completeRows
	// The slow source may be a deposed leader, which no fence stops: the target's leader need not be new.
	case isMerged && s.targetLog.commands[s.targetLog.length-1].kind == write && !s.source.isDestroyed && !isSlowSourceFrozen:
		return noStaleRead
	case isTerminal && isSlowSourceFrozen:
		return noFrozenState
	}
	return ""
}

func (p *replicaProtocol) VisitGoals(s *replicaState, visit func(string, bool)) {
	generation, mergedAttempt := p.describeTarget(s, s.targetLog.length)
	frozenAttempt := p.getFrozenAttempt(s, s.sourceLog.length)
	visit(goalLateAttempts, mergedAttempt > 1 && s.loggedMerges.Contains(1) && s.target == replica{})
	visit(goalLostRace, s.loggedMerges != 0 && mergedAttempt == 0)
	visit(goalLateFreeze, frozenAttempt == 1 && s.loggedThaws.Contains(2) && generation > 2)
}
