package commit

// address names one leader's lock for one transaction.
type address struct{ regionID, term, id uint8 }

func (s *state) getLeader(a address) *leader { return &s.regions[a.regionID].leaders[a.term] }
func (s *state) getLock(a address) *lock     { return &s.getLeader(a).locks[a.id] }
func (s *state) getParticipant(a address) *participant {
	return &s.transactions[a.id].participants[a.regionID]
}

func (p *protocol) addLeaderSteps(s *state, a address, steps *steps) {
	switch lock := s.getLock(a); lock.phase {
	case unknown:
		p.addPrepareSteps(s, a, steps)
	case locked:
		p.addRefusalStep(s, a, steps)
		if grant := s.getParticipant(a).grant; grant != 0 && !p.isTooLate(a, grant) {
			next := *s
			next.getLock(a).phase, next.getLock(a).lowerBound = proposed, grant-1
			if p.propose(&next, a.regionID, a.term, entry{prepareCommand, a.id, grant}) {
				p.add(steps, next, "leader %d.%d proposes the prepare of transaction %d at %d", a.regionID, a.term, a.id, grant)
			}
		}
	case proposed, prepared:
		if !p.isOneRegion(a.id) {
			p.addResolveSteps(s, a, steps)
		}
		if lock.phase == proposed && p.defect == refusalAfterProposal {
			p.addRefusalStep(s, a, steps)
		}
	case committedEarly, abortedEarly:
		next, resolve := *s, entry{commitCommand, a.id, lock.version}
		if lock.phase == abortedEarly {
			resolve.command = abortCommand
		}
		if p.propose(&next, a.regionID, a.term, resolve) {
			p.add(steps, next, "leader %d.%d proposes the resolve of transaction %d", a.regionID, a.term, a.id)
		}
	}
}

// isTooLate reports whether the leader must refuse grant.
func (p *protocol) isTooLate(a address, grant uint8) bool {
	isChecked := p.defect != validityCheckedOnce || a.regionID == 0
	return isChecked && a.id == 0 && p.validUntil != 0 && grant >= p.validUntil
}

// addPrepareSteps delivers a Prepare, or a copy of it. The coordinator may name any term, but only one.
func (p *protocol) addPrepareSteps(s *state, a address, steps *steps) {
	if participant := s.getParticipant(a); participant.hasAsked && participant.term != a.term && p.defect != prepareWithoutTerm {
		return
	}
	if s.getLeader(a).hasFloor {
		if p.defect == tooOldIsRefusal {
			p.addRefusalStep(s, a, steps)
		}
		return
	}
	next := *s
	transaction := &next.transactions[a.id]
	snapshots := [2]uint8{transaction.snapshot, transaction.snapshot}
	if !transaction.hasStarted {
		// With one other transaction, every snapshot is equivalent to one of these.
		transaction.hasStarted, transaction.newestAtStart, snapshots = true, s.newest, [2]uint8{0, s.newest}
	}
	next.getParticipant(a).hasAsked, next.getParticipant(a).term = true, a.term
	for _, transaction.snapshot = range snapshots {
		if p.canLock(&next, a) {
			locking := next
			locking.getLock(a).phase, locking.getLock(a).lowerBound = locked, s.newest
			p.add(steps, locking, "leader %d.%d locks for transaction %d with snapshot %d", a.regionID, a.term, a.id, transaction.snapshot)
		} else {
			// hasAsked lets the oracle grant, which it would not. That only adds behaviors.
			p.addRefusalStep(&next, a, steps)
		}
	}
}

func (p *protocol) canLock(s *state, a address) bool {
	otherID := 1 - a.id
	own, other, otherLock := p.footprints[a.id][a.regionID], p.footprints[otherID][a.regionID], s.getLeader(a).locks[otherID]
	isConflict := (own|other)&writes != 0
	if p.defect == noSharedLocks {
		isConflict = other&writes != 0
	}
	isStale := own&reads != 0 && other&writes != 0 && otherLock.version > s.transactions[a.id].snapshot
	return (!isConflict || !otherLock.isHeld()) && (!isStale || p.defect == noValidation)
}

// addRefusalStep refuses without a log entry.
func (p *protocol) addRefusalStep(s *state, a address, steps *steps) {
	next := *s
	next.transactions[a.id].isRefused = true
	lock := next.getLock(a)
	if lock.phase, lock.lowerBound = ended, 0; p.defect == refusalForgotten {
		lock.phase = unknown
	}
	p.add(steps, next, "leader %d.%d refuses transaction %d", a.regionID, a.term, a.id)
}

// addResolveSteps delivers an outcome, from the coordinator, from the other participant's notice or from the leader's own recovery.
func (p *protocol) addResolveSteps(s *state, a address, steps *steps) {
	if timestamp := p.learnCommitTimestamp(s, a); timestamp != 0 {
		next := *s
		lock := next.getLock(a)
		if p.defect == commitAtOwnGrant {
			timestamp = lock.lowerBound + 1
		}
		if lock.phase == proposed && p.defect == earlyResolveForgotten {
			lock.phase = unknown
		} else {
			lock.phase = committedEarly
		}
		lock.version = timestamp
		p.add(steps, next, "leader %d.%d commits transaction %d early at %d", a.regionID, a.term, a.id, timestamp)
	}
	isTooOld := s.regions[1-a.regionID].isTooOld(a.id)
	next := *s
	switch {
	case s.transactions[a.id].isRefused:
		next.getLock(a).phase = abortedEarly
		p.add(steps, next, "leader %d.%d aborts transaction %d early", a.regionID, a.term, a.id)
	case isTooOld && p.defect == tooOldAbortsEarly:
		next.getLock(a).phase = abortedEarly
		p.add(steps, next, "leader %d.%d is told that transaction %d is too old, and aborts it early", a.regionID, a.term, a.id)
	case isTooOld && p.propose(&next, a.regionID, a.term, entry{command: abortCommand, id: a.id}):
		p.add(steps, next, "leader %d.%d is told that transaction %d is too old, and proposes its abort", a.regionID, a.term, a.id)
	}
}

// learnCommitTimestamp returns the timestamp at which the leader may commit the transaction, or 0.
func (p *protocol) learnCommitTimestamp(s *state, a address) uint8 {
	own, other := s.getLock(a), &s.regions[1-a.regionID]
	otherTimestamp := other.records[a.id].prepareTimestamp
	switch otherLock := other.leaders[other.term].locks[a.id]; {
	case p.defect == noticeAtProposal && own.phase == prepared && otherLock.phase == proposed:
		return max(own.lowerBound, otherLock.lowerBound) + 1
	case p.defect == noticesBeforeOwnPrepare && otherTimestamp != 0:
		return max(own.lowerBound+1, otherTimestamp)
	}
	return p.getCommitTimestamp(s, a.id)
}

// observe records the reads and the watermarks of all leaders. Neither changes a leader, so performing
// all of them in every state covers every choice.
func (p *protocol) observe(s *state) {
	for regionID := range uint8(regionCount) {
		r := &s.regions[regionID]
		for term := range r.term + 1 {
			l, safeTimestamp := &r.leaders[term], s.newest
			if l.fence != 0 {
				safeTimestamp = l.fence - 1
			}
			readTimestamp, watermark := safeTimestamp, safeTimestamp
			if p.defect == watermarkOfUnsafeLeader {
				watermark = s.newest
			}
			for id, lock := range l.locks {
				if lock.isHeld() && p.footprints[id][regionID]&writes != 0 {
					readTimestamp = min(readTimestamp, lock.lowerBound)
				}
				partialWatermark := watermark
				if p.holdsWatermark(s, address{regionID, term, uint8(id)}) {
					partialWatermark = min(watermark, lock.lowerBound)
				}
				if p.budget.floorCount > 0 {
					r.watermarks[id] = max(r.watermarks[id], partialWatermark)
				}
			}
			for id, lock := range l.locks {
				if participant := &s.transactions[id].participants[regionID]; lock.version == 0 && p.footprints[id][regionID]&writes != 0 {
					participant.missedUpTo = max(participant.missedUpTo, readTimestamp)
				}
			}
		}
	}
}

func (p *protocol) holdsWatermark(s *state, a address) bool {
	lock := s.getLock(a)
	switch p.defect {
	case watermarkIgnoresSharedLocks:
		if p.footprints[a.id][a.regionID]&writes == 0 {
			return false
		}
	case watermarkIgnoresEarlyResolve:
		return lock.isHeld()
	case watermarkAtProposal:
		if r := &s.regions[a.regionID]; a.term == r.term && r.hasEntry(entry{commitCommand, a.id, lock.version}) {
			return false
		}
	}
	return lock.isHeld() || lock.phase == committedEarly
}
