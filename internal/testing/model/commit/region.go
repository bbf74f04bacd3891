package commit

import "slices"

func (r *region) hasEntry(e entry) bool { return slices.Contains(r.entries[:], e) }

// isTooOld reports whether a query about the transaction gets TOO_OLD.
func (r *region) isTooOld(id uint8) bool { return r.hasFloor && r.records[id].status == noRecord }

// propose returns false if the log is full or already has e. A deposed leader's entry is lost.
func (p *protocol) propose(s *state, regionID, term uint8, e entry) bool {
	r := &s.regions[regionID]
	if term != r.term {
		return true
	}
	index := slices.Index(r.entries[:p.entryCount], entry{})
	if index < 0 || r.hasEntry(e) {
		return false
	}
	r.entries[index] = e
	return true
}

func (p *protocol) addLogSteps(s *state, regionID uint8, steps *steps) {
	r := &s.regions[regionID]
	if first := r.entries[0]; first.command != noCommand {
		next := *s
		p.applyEntry(&next, regionID)
		p.add(steps, next, [...]string{
			prepareCommand: "region %d commits the prepare of transaction %d",
			commitCommand:  "region %d commits the resolve of transaction %d",
			abortCommand:   "region %d commits the abort or refusal of transaction %d",
			floorCommand:   "region %[1]d commits the floor",
		}[first.command], regionID, first.id)
	}
	if s.budget.floorCount > 0 && !r.hasFloor {
		next := *s
		next.budget.floorCount--
		if p.propose(&next, regionID, r.term, entry{command: floorCommand}) {
			p.add(steps, next, "leader %d.%d proposes the floor", regionID, r.term)
		}
	}
	if s.budget.electionCount == 0 || r.term+1 == maxTermCount {
		return
	}
	// Any prefix of the uncommitted entries survives, without the deposed leader learning of it.
	next := *s
	next.budget.electionCount--
	next.regions[regionID].term++
	for survivorCount := uint8(0); ; survivorCount++ {
		elected := next
		p.startLeader(&elected.regions[regionID], regionID)
		p.add(steps, elected, "leader %d.%d is elected, and %d uncommitted entries survive", regionID, r.term+1, survivorCount)
		if next.regions[regionID].entries[0].command == noCommand {
			return
		}
		p.applyEntry(&next, regionID)
	}
}

// startLeader builds the memory of a leader that has applied an entry of its own term.
func (p *protocol) startLeader(r *region, regionID uint8) {
	l := leader{hasFloor: r.hasFloor}
	for id, record := range r.records {
		isLockLost := p.defect == locksLost || p.defect == sharedLocksLost && p.footprints[id][regionID]&writes == 0
		switch l.locks[id].version = record.version; {
		case p.defect == earlyResolveDeletesPrepare && r.leaders[r.term-1].locks[id].phase == committedEarly:
			// The same store leads again, and its disk has the outcome.
			l.locks[id] = lock{phase: ended, version: r.leaders[r.term-1].locks[id].version}
		case record.status == preparedRecord && !isLockLost:
			l.locks[id].phase, l.locks[id].lowerBound = prepared, record.prepareTimestamp-1
		case record.status != noRecord:
			l.locks[id].phase = ended
		}
	}
	r.leaders[r.term], r.entries = l, [maxEntryCount]entry{}
}

// applyEntry commits the first uncommitted entry, and applies it at the current leader.
func (p *protocol) applyEntry(s *state, regionID uint8) {
	r := &s.regions[regionID]
	e := r.entries[0]
	copy(r.entries[:], r.entries[1:])
	r.entries[maxEntryCount-1] = entry{}
	l := &r.leaders[r.term]
	record, memory := &r.records[e.id], &l.locks[e.id]
	switch e.command {
	case prepareCommand:
		isRefused := record.status != noRecord && p.defect != applyIgnoresRefusal
		switch {
		case isRefused || r.hasFloor && p.defect != applyIgnoresFloor:
			*memory = lock{phase: ended, version: record.version}
		case p.isOneRegion(e.id):
			record.status, record.prepareTimestamp, record.version = committedRecord, e.timestamp, e.timestamp
			*memory = lock{phase: ended, version: e.timestamp}
		default:
			record.status, record.prepareTimestamp = preparedRecord, e.timestamp
			if memory.phase == proposed {
				memory.phase = prepared
			}
		}
	case commitCommand:
		if record.status == preparedRecord {
			record.status, record.version = committedRecord, e.timestamp
			*memory = lock{phase: ended, version: e.timestamp}
		}
	case abortCommand:
		if record.status == committedRecord || r.isTooOld(e.id) && p.defect != refusalBelowFloor {
			return
		}
		record.status, s.transactions[e.id].isRefused = abortedRecord, true
		if memory.phase != proposed {
			*memory = lock{phase: ended, version: memory.version}
		}
	case floorCommand:
		r.hasFloor, l.hasFloor = true, true
	}
}

// addOutcomeSteps delivers a query, and drops an outcome. The record of a transaction in one region
// is its request record, which stays.
func (p *protocol) addOutcomeSteps(s *state, regionID, id uint8, steps *steps) {
	if !s.transactions[id].hasStarted || p.isOneRegion(id) {
		return
	}
	r, next := &s.regions[regionID], *s
	switch record := r.records[id]; record.status {
	case noRecord:
		switch {
		case p.defect == missingRecordIsRefusal || p.defect == coordinatorAbortsTooOld && r.hasFloor:
			next.transactions[id].isRefused = true
			p.add(steps, next, "region %d has no record of transaction %d, which is taken for a refusal", regionID, id)
		case p.defect == noRefusalEntry || r.hasFloor && p.defect != refusalBelowFloor:
		case p.propose(&next, regionID, r.term, entry{command: abortCommand, id: id}) && r.leaders[r.term].locks[id].phase != proposed:
			p.add(steps, next, "leader %d.%d is queried, and proposes to refuse transaction %d", regionID, r.term, id)
		}
	case committedRecord, abortedRecord:
		isResolved := record.status == abortedRecord || p.defect == dropWithoutWatermark ||
			min(s.regions[0].watermarks[id], s.regions[1].watermarks[id]) >= record.version
		if isResolved && (r.hasFloor || p.defect == dropWithoutFloor) {
			next.regions[regionID].records[id].status = noRecord
			if lock := next.getLock(address{regionID, r.term, id}); lock.phase == ended {
				lock.phase = unknown
			}
			p.add(steps, next, "region %d drops the outcome of transaction %d, with watermarks %d and %d",
				regionID, id, s.regions[0].watermarks[id], s.regions[1].watermarks[id])
		}
	}
}
