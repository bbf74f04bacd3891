// Package snapshot models a resumable snapshot. Its recipient first stores a region's state as of one log index. It then replaces
// its rows in pieces, which any replica may read at any later index, and finally continues with the log from the state's index.
//
// The log is the committed one. The writes to one key are logged in timestamp order, since a lock ends only once its resolve is
// queued for the log. So a version's timestamp is its index here. A piece ends after a key, or after one of its versions.
package snapshot

import "github.com/readset/readset/internal/testing/model"

const (
	keyCount     = 2
	maxLogLength = 5

	exactReads model.Property = "a replica that has applied the whole log reads exactly, at or above the floor"

	goalRowsAhead  = "a snapshot is installed with a row from after its index"
	goalResumption = "a snapshot is installed after a crash between its pieces"
	goalDividedKey = "a piece ends between two versions of a key"
)

// defect removes one rule from the protocol.
type defect string

const (
	applyKeepsPartial      defect = "applied-entry-keeps-the-partial-snapshot"
	pieceKeepsWrittenMark  defect = "piece-keeps-the-mark-of-rows-written-ahead"
	senderBehindState      defect = "sender-has-not-applied-the-index"
	newStateKeepsOldPieces defect = "later-state-keeps-earlier-pieces"
	sweepBetweenPieces     defect = "sweep-continues-between-pieces"
	omissionBeforeState    defect = "sender-omits-a-version-of-the-state"
)

type entryKind uint8

const (
	put entryKind = iota + 1
	tombstone
	collect // raises the floor to its own index
)

type entry struct {
	kind entryKind
	key  uint8
}

type state struct {
	log       [maxLogLength + 1]entry // from index 1
	lastIndex uint8

	// Of the recipient. A crash keeps its rows, which may be ahead of its checkpoint.
	rows                          [keyCount]model.Set
	appliedIndex, checkpointIndex uint8
	// writtenIndex is the entry whose row it wrote ahead while it led, or 0. Only memory has this mark.
	writtenIndex uint8
	// partialIndex is the index of the stored state, or 0.
	partialIndex uint8
	// The pieces have replaced the keys below resumeKey, and the versions of resumeKey from resumeVersion on, unless that is 0.
	resumeKey, resumeVersion uint8

	hasCrashedMidway, hasResumed, hasInstalledRowsAhead bool
}

type protocol struct {
	logLength uint8
	defect    defect
}

func (*protocol) GetInitialState() state { return state{} }

func (s *state) getFloor(index uint8) uint8 {
	for index > 0 && s.log[index].kind != collect {
		index--
	}
	return index
}

// listVersions returns every version of key that the entries up to lastIndex write.
func (s *state) listVersions(key, lastIndex uint8) (versions model.Set) {
	for index := range model.NewRange(0, lastIndex).All() {
		if s.log[index].kind != collect && s.log[index].key == key {
			versions.Add(index)
		}
	}
	return versions
}

// readValue returns the index of the put that is visible at timestamp, or 0.
func (s *state) readValue(versions model.Set, timestamp uint8) uint8 {
	index := (versions & model.NewRange(0, timestamp)).GetMax()
	if s.log[index].kind != put {
		return 0
	}
	return index
}

func (s *state) sweepVersions(versions model.Set, floor uint8) model.Set {
	return versions & (model.NewRange(floor, maxLogLength) | model.NewSet(s.readValue(versions, floor)))
}

func (s *state) dropPartial() {
	s.partialIndex, s.resumeKey, s.resumeVersion, s.hasCrashedMidway = 0, 0, 0, false
}

func (p *protocol) AddSteps(s state, steps *model.Steps[state]) {
	if s.lastIndex < p.logLength {
		for _, e := range []entry{{put, 0}, {put, 1}, {tombstone, 0}, {tombstone, 1}, {kind: collect}} {
			next := s
			next.lastIndex++
			next.log[next.lastIndex] = e
			steps.Add(next, "entry %d commits, of kind %d for key %d", next.lastIndex, uint8(e.kind), e.key)
		}
	}
	p.addReplicaSteps(s, steps)
	p.addTransferSteps(s, steps)
}

func (p *protocol) addReplicaSteps(s state, steps *model.Steps[state]) {
	if index := s.appliedIndex + 1; index <= s.lastIndex {
		steps.Add(p.applyEntry(s, index), "the replica applies entry %d", index)
	}
	for key := range uint8(keyCount) {
		unapplied := s.listVersions(key, s.lastIndex) &^ s.listVersions(key, s.appliedIndex)
		if unapplied != 0 && s.partialIndex == 0 && s.writtenIndex == 0 {
			next := s
			next.writtenIndex = unapplied.GetMin()
			next.rows[key].Add(next.writtenIndex)
			steps.Add(next, "the replica leads, and writes the row of entry %d ahead", next.writtenIndex)
		}
		if s.partialIndex == 0 || p.defect == sweepBetweenPieces {
			next := s
			next.rows[key] = s.sweepVersions(s.rows[key], s.getFloor(s.appliedIndex))
			steps.Add(next, "the replica sweeps key %d", key)
		}
	}
	s.appliedIndex, s.writtenIndex = s.checkpointIndex, 0
	s.hasCrashedMidway = s.hasCrashedMidway || s.resumeKey == 1
	steps.Add(s, "the replica crashes")
}

func (p *protocol) applyEntry(s state, index uint8) state {
	if p.defect != applyKeepsPartial || index >= s.partialIndex {
		s.dropPartial()
	}
	if e := s.log[index]; e.kind == collect {
		s.checkpointIndex = index
	} else if s.writtenIndex == index {
		s.writtenIndex = 0
	} else {
		s.rows[e.key].Add(index)
	}
	s.appliedIndex = index
	return s
}

func (p *protocol) addTransferSteps(s state, steps *model.Steps[state]) {
	for index := range model.NewRange(s.appliedIndex, s.lastIndex).All() {
		next := s
		if p.defect != newStateKeepsOldPieces {
			next.dropPartial()
		}
		next.partialIndex, next.checkpointIndex = index, s.appliedIndex
		steps.Add(next, "the replica stores the state of index %d", index)
	}
	switch {
	case s.partialIndex == 0:
	case s.resumeKey < keyCount:
		p.addPieceSteps(s, steps)
	default:
		s.appliedIndex, s.checkpointIndex, s.writtenIndex = s.partialIndex, s.partialIndex, 0
		s.hasResumed, s.hasInstalledRowsAhead = s.hasCrashedMidway, (s.rows[0]|s.rows[1]).GetMax() > s.partialIndex
		s.dropPartial()
		steps.Add(s, "the replica installs the state")
	}
}

func (p *protocol) addPieceSteps(s state, steps *model.Steps[state]) {
	key, firstIndex := s.resumeKey, s.partialIndex
	if p.defect == senderBehindState {
		firstIndex--
	}
	if p.defect != pieceKeepsWrittenMark {
		s.writtenIndex = 0
	}
	for index := firstIndex; index <= s.lastIndex; index++ {
		versions := s.listVersions(key, index)
		for startIndex := firstIndex; startIndex <= index; startIndex++ { // of the transfer, which omits later versions
			sent := model.NewRange(0, startIndex)
			if p.defect == omissionBeforeState {
				sent = model.NewRange(0, startIndex-1)
			}
			addPiecesOfSender(s, versions&sent, index, steps)
			addPiecesOfSender(s, s.sweepVersions(versions, s.getFloor(index))&sent, index, steps)
		}
	}
}

// addPiecesOfSender adds each next piece from a replica at index that has versions of the current key. The newest version comes first.
func addPiecesOfSender(s state, versions model.Set, index uint8, steps *model.Steps[state]) {
	key, remaining := s.resumeKey, model.NewRange(0, maxLogLength)
	if s.resumeVersion != 0 {
		remaining = model.NewRange(0, s.resumeVersion-1)
	}
	for last := range (versions & remaining).All() {
		next, replaced := s, remaining&^model.NewRange(0, last-1)
		next.rows[key], next.resumeVersion = s.rows[key]&^replaced|versions&replaced, last
		steps.Add(next, "key %d arrives down to version %d from a replica at index %d", key, last, index)
	}
	s.rows[key], s.resumeKey, s.resumeVersion = s.rows[key]&^remaining|versions&remaining, key+1, 0
	steps.Add(s, "the rest of key %d arrives from a replica at index %d, with %d versions", key, index, uint8((versions & remaining).GetCount()))
}

func (*protocol) FindViolation(s *state, _ bool) model.Property {
	if s.appliedIndex < s.lastIndex {
		return "" // it cannot lead
	}
	for key, versions := range s.rows {
		for timestamp := s.getFloor(s.lastIndex); timestamp <= s.lastIndex; timestamp++ {
			if s.readValue(versions, timestamp) != s.readValue(s.listVersions(uint8(key), s.lastIndex), timestamp) {
				return exactReads
			}
		}
	}
	return ""
}

func (*protocol) VisitGoals(s *state, visit func(string, bool)) {
	visit(goalRowsAhead, s.hasInstalledRowsAhead)
	visit(goalResumption, s.hasResumed)
	visit(goalDividedKey, s.resumeVersion > 1 && s.listVersions(s.resumeKey, s.resumeVersion-1) != 0)
}
