// Package feed models what storage tells a server about one key: the oracle's frames, and a leader's
// answers to value and gap requests. Each of them denies that the key changed at some timestamps, and none
// may deny a commit. Package cache models the server that relies on this.
//
// Each transaction writes the key. Its other participants may accept any grant that it was issued, or refuse.
package feed

import "github.com/readset/readset/internal/testing/model"

const (
	completeFrames  model.Property = "a frame has an intent for every commit in its interval"
	completeAnswers model.Property = "an answer has every commit in its interval"

	goalLateGrant          = "a transaction commits in the gap, with a grant issued after the failover"
	goalHigherGrant        = "a transaction commits above this region's grant"
	goalUnconfirmedHistory = "a leader has a commit in its history for which it is not safe"
	goalGapAnswer          = "a leader answers a request for the gap"
)

// defect removes one rule from the protocol.
type defect string

const (
	noGathering       defect = "grant-without-all-keys"
	noGap             defect = "frame-spans-the-gap"
	framePastLast     defect = "frame-passes-the-last-timestamp"
	noConfirmation    defect = "answer-without-confirmation"
	noLockWait        defect = "answer-ignores-locks"
	ungrantedLock     defect = "answer-ignores-locks-without-a-grant"
	onlyEqualGrant    defect = "value-ignores-locks-with-a-lower-grant"
	historyAnswersGap defect = "history-answers-an-interval"
	noReset           defect = "no-reset-below-the-history"
	gapBeforeElection defect = "gap-ends-at-a-ceiling-without-a-successor"
	locksLost         defect = "successor-takes-no-locks"
)

const (
	maxLeaderCount      = 3
	maxTransactionCount = 2
)

type protocol struct {
	leaderCount, transactionCount uint8
	// timestampCount bounds the timestamps issued, the start of the oracle's second term included.
	timestampCount uint8
	defect         defect
}

type leader struct {
	history      model.Set // recent commits, early ones included
	locks        model.Set // transactions
	historyFloor uint8     // at or above every commit that has left history
	confirmed    uint8
	hasGrant     bool
}

type phase uint8

const (
	idle phase = iota
	locked
	proposed
	prepared // in the committed log
	decided
	resolved // in the committed log
)

type transaction struct {
	grants     model.Set
	phase      phase
	leaderID   uint8 // that took the locks first
	lowerBound uint8 // its accepted grant minus 1, once proposed
	// oracleTerm is the lowest term that a quorum of witnesses can have reported since the locks were taken.
	oracleTerm      uint8
	commitTimestamp uint8 // 0 for an abort
	isMarked        bool
}

type state struct {
	oracle  model.Oracle
	intents model.Set // that name the key
	// lateGrants were issued by the deposed oracle.
	lateGrants model.Set
	// These hold the timestamps at which a server could have been told that the key did not change.
	deniedByFrames, deniedByAnswers model.Set
	leaders                         [maxLeaderCount]leader
	transactions                    [maxTransactionCount]transaction
	term                            uint8
}

type steps = model.Steps[state]

func (protocol) GetInitialState() state { return state{} }

func (p protocol) AddSteps(s state, steps *steps) {
	if next := s; p.canIssue(&s) && s.oracle.GetTerm() == 0 {
		next.oracle.FailOver()
		p.add(steps, next, "oracle 1 is elected, and starts at %d", next.oracle.GetNewest())
	}
	next := s
	next.leaders[s.term].confirmed = p.getRequestEnds(&s).GetMax()
	p.add(steps, next, "leader %d is confirmed for %d", s.term, next.leaders[s.term].confirmed)
	for term := range s.term + 1 {
		if next, l := s, s.leaders[term]; l.history != 0 {
			next.leaders[term].historyFloor = max(l.historyFloor, l.history.GetMin())
			next.leaders[term].history.Remove(l.history.GetMin())
			p.add(steps, next, "leader %d trims commit %d from its history", term, l.history.GetMin())
		}
	}
	if s.term+1 < p.leaderCount {
		p.addElectionStep(s, steps)
	}
	for id := range p.transactionCount {
		p.addTransactionSteps(s, id, steps)
		if s.transactions[id].phase == idle {
			break // idle transactions are interchangeable
		}
	}
}

func (p protocol) canIssue(s *state) bool { return s.oracle.Issued.GetCount() < int(p.timestampCount) }

// addElectionStep builds the successor from the committed log. An entry that survives is one that
// committed just before, since a prepare's commit changes nothing at its leader.
func (p protocol) addElectionStep(s state, steps *steps) {
	s.term++
	successor := &s.leaders[s.term]
	for id, t := range s.transactions {
		if t.phase == resolved && t.commitTimestamp != 0 {
			successor.history.Add(t.commitTimestamp)
		} else if (t.phase == prepared || t.phase == decided) && p.defect != locksLost {
			successor.locks.Add(uint8(id))
		}
	}
	p.add(steps, s, "leader %d is elected", s.term)
}

func (p protocol) addTransactionSteps(s state, id uint8, steps *steps) {
	t, next := s.transactions[id], s
	switch t.phase {
	case idle:
		for term, l := range s.leaders[:s.term+1] {
			if next := s; l.locks == 0 {
				next.leaders[term].locks.Add(id)
				next.transactions[id] = transaction{
					phase: locked, leaderID: uint8(term), lowerBound: s.oracle.GetNewest(), oracleTerm: s.oracle.GetTerm(), isMarked: !l.hasGrant,
				}
				p.add(steps, next, "leader %d locks the key for transaction %d", uint8(term), id)
			}
		}
	case locked:
		p.addGrantSteps(s, id, steps)
		for timestamp := range t.grants.All() {
			if next := s; model.GetOracleTerm(timestamp) >= t.oracleTerm && s.intents.Contains(timestamp) {
				next.transactions[id].phase, next.transactions[id].lowerBound = proposed, timestamp-1
				next.leaders[t.leaderID].hasGrant = true
				p.add(steps, next, "leader %d accepts %d, and proposes transaction %d", t.leaderID, timestamp, id)
			}
		}
		next.transactions[id] = transaction{phase: resolved}
		next.leaders[t.leaderID].locks.Remove(id)
		p.add(steps, next, "leader %d refuses transaction %d", t.leaderID, id)
	case proposed:
		if next.transactions[id].phase = prepared; t.leaderID == s.term {
			p.add(steps, next, "the prepare of transaction %d commits", id)
		}
	case prepared:
		p.addGrantSteps(s, id, steps)
		next.transactions[id] = transaction{phase: decided, lowerBound: t.lowerBound}
		p.add(steps, next, "another participant refuses transaction %d", id)
		for timestamp := range (t.grants &^ model.NewRange(0, t.lowerBound)).All() {
			next.transactions[id].commitTimestamp = timestamp
			p.add(steps, next, "the other participants prepare, and transaction %d commits at %d", id, timestamp)
		}
	case decided, resolved:
		for term, l := range s.leaders[:s.term+1] {
			if next := s; l.locks.Contains(id) {
				if next.leaders[term].locks.Remove(id); t.commitTimestamp != 0 {
					next.leaders[term].history.Add(t.commitTimestamp)
				}
				p.add(steps, next, "leader %d resolves transaction %d early", uint8(term), id)
			}
		}
		if next.transactions[id].phase = resolved; !s.leaders[s.term].locks.Contains(id) {
			p.add(steps, next, "the resolve of transaction %d commits", id)
		}
	}
}

// addGrantSteps delivers the requests of all participants, or copies of them, to either oracle.
func (p protocol) addGrantSteps(s state, id uint8, steps *steps) {
	if !p.canIssue(&s) {
		return
	}
	for term := range s.oracle.GetTerm() + 1 {
		next := s
		timestamp := next.oracle.Issue(term, s.transactions[id].isMarked)
		if next.transactions[id].grants.Add(timestamp); term < s.oracle.GetTerm() {
			next.lateGrants.Add(timestamp)
		}
		if p.defect == noGathering {
			p.add(steps, next, "oracle %d grants %d to another participant of transaction %d alone", term, timestamp, id)
		}
		next.intents.Add(timestamp)
		p.add(steps, next, "oracle %d grants %d to transaction %d, and logs its intent", term, timestamp, id)
	}
}

// getRequestEnds returns the timestamps T for which a server may ask for the changes in (P, T].
func (p protocol) getRequestEnds(s *state) model.Set {
	if p.defect == gapBeforeElection {
		return s.oracle.Issued | model.NewSet(model.GetOracleStart(1))
	}
	return s.oracle.Issued
}

// add records a step, after every leader has answered every request that it may. The lowest P that
// causes no reset denies the most, so it stands for value requests and gaps of any length.
func (p protocol) add(steps *steps, next state, format string, arguments ...uint8) {
	p.observeFrames(&next)
	for term := range next.term + 1 {
		l := &next.leaders[term]
		from := l.historyFloor
		if p.defect == noReset {
			from = 0
		}
		for to := range p.getRequestEnds(&next).All() {
			if p.defect == onlyEqualGrant {
				from = max(l.historyFloor, to-1) // this defect concerns value requests
			}
			// A value request that is answered from history alone denies nothing.
			isShortcut := p.defect == historyAnswersGap && l.history.Contains(to)
			if isShortcut || p.isSafe(&next, l, to) && !p.isLocked(&next, l, to) {
				next.deniedByAnswers |= model.NewRange(from, to) &^ l.history
			}
		}
	}
	steps.Add(next, format, arguments...)
}

func (p protocol) isSafe(s *state, l *leader, timestamp uint8) bool {
	return s.oracle.GetFence(timestamp) <= l.confirmed || p.defect == noConfirmation
}

// isLocked reports whether a lock could commit at or below timestamp. The leader then waits, or names the key.
func (p protocol) isLocked(s *state, l *leader, timestamp uint8) bool {
	for id := range l.locks.All() {
		t := s.transactions[id]
		isIgnored := p.defect == noLockWait || p.defect == ungrantedLock && t.phase == locked ||
			p.defect == onlyEqualGrant && t.phase != locked && t.lowerBound+1 != timestamp
		if t.lowerBound < timestamp && !isIgnored {
			return true
		}
	}
	return false
}

// observeFrames has each oracle send a frame with all that it knows.
func (p protocol) observeFrames(s *state) {
	for term := range s.oracle.GetTerm() + 1 {
		start, last := model.GetOracleStart(term), s.oracle.GetLast(term)
		interval := model.NewRange(start, last)
		intents := s.intents & interval
		switch p.defect {
		case noGap:
			interval = model.NewRange(0, last)
		case framePastLast:
			interval.Add(last + 1)
		}
		s.deniedByFrames |= interval &^ intents
	}
}

func (protocol) FindViolation(s *state, _ bool) model.Property {
	for _, t := range s.transactions {
		switch {
		case s.deniedByFrames.Contains(t.commitTimestamp):
			return completeFrames
		case s.deniedByAnswers.Contains(t.commitTimestamp):
			return completeAnswers
		}
	}
	return ""
}

func (p protocol) VisitGoals(s *state, visit func(string, bool)) {
	t, l := s.transactions[0], &s.leaders[s.term]
	visit(goalLateGrant, s.lateGrants.Contains(t.commitTimestamp))
	visit(goalHigherGrant, t.commitTimestamp > t.lowerBound+1)
	visit(goalUnconfirmedHistory, l.history != 0 && !p.isSafe(s, l, l.history.GetMax()))
	visit(goalGapAnswer, s.deniedByAnswers.Contains(model.GetOracleStart(1)))
}
