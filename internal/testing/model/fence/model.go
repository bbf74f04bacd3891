// Package fence models reads without a quorum: deposed leaders, an oracle failover, and a split whose
// child elects a leader before the parent's leader has applied the split.
//
// Readers read one key, which a split moves to the child. A transaction writes that key, or another in
// the same region. Locks hold back reads as in package commit. An ingestion writes the key without a lock or a grant.
package fence

import "github.com/readset/readset/internal/testing/model"

const (
	exactReads model.Property = "a read sees every commit at or below its timestamp"

	goalDeposedRead = "a deposed leader serves a read above the timestamp for which it is confirmed"
	goalEarlyChild  = "the child commits while the parent's leader has not applied the split"
	goalUnmarked    = "a successor commits with an unmarked grant"
	goalIngestion   = "a successor ingests the key"
)

// defect removes one rule from the protocol.
type defect string

const (
	noConfirmation      defect = "no-confirmation"
	noMarks             defect = "no-marks"
	markPerMessage      defect = "resend-loses-the-mark"
	unacceptedGrant     defect = "unaccepted-grant-ends-marking"
	markPerStore        defect = "reelected-leader-does-not-mark"
	childWithoutMarks   defect = "child-does-not-mark"
	fenceWithoutStart   defect = "fence-omits-the-start-of-the-term"
	olderPair           defect = "fence-of-an-older-timestamp"
	confirmedAtProposal defect = "uncommitted-entry-confirms"
	lateReadIndex       defect = "read-index-confirms-later-timestamps"
	noOwnTermEntry      defect = "leader-serves-before-its-first-entry"
	noSplitBlock        defect = "split-blocks-no-reads"
	unfencedIngestion   defect = "ingestion-needs-no-grant"
)

const (
	maxLeaderCount      = 4
	maxTransactionCount = 3
)

type protocol struct {
	// leaderCount includes the first leader, and those of the child.
	leaderCount, transactionCount uint8
	// timestampCount bounds the timestamps issued, the start of the oracle's second term included.
	timestampCount        uint8
	hasSplit, hasFailover bool
	hasIngestion          bool
	defect                defect
}

type splitPhase uint8

const (
	noSplit splitPhase = iota
	splitProposed
	splitApplied
)

type leader struct {
	versions  model.Set // of the key
	confirmed uint8     // no successor existed when this timestamp was issued
	split     splitPhase
	isChild   bool
	isDeposed bool
	hasGrant  bool
}

type phase uint8

const (
	idle phase = iota
	locked
	proposed
	ended
)

type transaction struct {
	grants     model.Set // issued to it
	phase      phase
	leaderID   uint8
	lowerBound uint8 // its accepted grant minus 1, once proposed
	// oracleTerm is the lowest term that a quorum of witnesses can have reported since the locks were taken.
	oracleTerm          uint8
	writesKey, isMarked bool
}

type state struct {
	oracle   model.Oracle
	versions model.Set // committed, of the key
	// missed holds the timestamps at which some read could have found no version.
	missed           model.Set
	leaders          [maxLeaderCount]leader
	transactions     [maxTransactionCount]transaction
	leaderCount      uint8
	isSplitCommitted bool
}

type steps = model.Steps[state]

func (protocol) GetInitialState() state { return state{leaderCount: 1} }

func (p protocol) AddSteps(s state, steps *steps) {
	if p.canIssue(&s) {
		for term := range s.oracle.GetTerm() + 1 {
			next := s
			timestamp := next.oracle.Issue(term, false)
			p.add(steps, &next, "oracle %d issues %d to a reader", term, timestamp)
		}
		if next := s; p.hasFailover && s.oracle.GetTerm() == 0 {
			next.oracle.FailOver()
			p.add(steps, &next, "oracle 1 is elected, and starts at %d", next.oracle.GetNewest())
		}
	}
	hasChild := false
	for leaderID, l := range s.leaders[:s.leaderCount] {
		hasChild = hasChild || l.isChild
		if !l.isDeposed {
			p.addCurrentLeaderSteps(&s, uint8(leaderID), steps)
		} else if next := s; p.defect == lateReadIndex {
			next.leaders[leaderID].confirmed = s.oracle.GetNewest()
			p.add(steps, &next, "leader %d receives the delayed replies of a ReadIndex", uint8(leaderID))
		}
	}
	if next := s; s.isSplitCommitted && !hasChild && s.leaderCount < p.leaderCount {
		next.startLeader(leader{isChild: true, versions: s.versions, hasGrant: p.defect == childWithoutMarks})
		p.add(steps, &next, "the child elects leader %d", s.leaderCount)
	}
	for id := range p.transactionCount {
		if s.transactions[id].phase == idle {
			p.addLockSteps(&s, id, steps)
			break // idle transactions are interchangeable
		}
		if s.transactions[id].phase == locked {
			p.addGrantSteps(&s, id, steps)
		}
	}
}

func (p protocol) canIssue(s *state) bool { return s.oracle.Issued.GetCount() < int(p.timestampCount) }

func (s *state) startLeader(l leader) {
	s.leaders[s.leaderCount] = l
	s.leaderCount++
}

// getReadBound returns the highest timestamp that the leader's locks let it read, and whether one is on the key.
func (s *state) getReadBound(leaderID uint8) (uint8, bool) {
	for _, t := range s.transactions {
		if t.leaderID == leaderID && t.writesKey && (t.phase == locked || t.phase == proposed) {
			return t.lowerBound, true
		}
	}
	return s.oracle.GetNewest(), false
}

func (p protocol) addLockSteps(s *state, id uint8, steps *steps) {
	for leaderID := range s.leaderCount {
		l, next := s.leaders[leaderID], *s
		next.transactions[id] = transaction{
			phase: locked, leaderID: leaderID, lowerBound: s.oracle.GetNewest(), oracleTerm: s.oracle.GetTerm(),
			isMarked: !l.hasGrant && p.defect != noMarks,
		}
		p.add(steps, &next, "leader %d locks another key for transaction %d", leaderID, id)
		if _, isLocked := s.getReadBound(leaderID); !isLocked && l.split == noSplit {
			next.transactions[id].writesKey = true
			p.add(steps, &next, "leader %d locks the key for transaction %d", leaderID, id)
		}
	}
}

func (p protocol) addGrantSteps(s *state, id uint8, steps *steps) {
	t := s.transactions[id]
	if next := *s; p.defect == markPerMessage && s.leaders[t.leaderID].hasGrant {
		next.transactions[id].isMarked = false
		p.add(steps, &next, "leader %d has a grant, and resends the request of transaction %d without a mark", t.leaderID, id)
	}
	for term := range s.oracle.GetTerm() + 1 {
		if next := *s; p.canIssue(s) {
			timestamp := next.oracle.Issue(term, t.isMarked)
			next.transactions[id].grants.Add(timestamp)
			p.add(steps, &next, "oracle %d grants %d to transaction %d", term, timestamp, id)
		}
	}
	for timestamp := range t.grants.All() {
		next := *s
		l := &next.leaders[t.leaderID]
		l.hasGrant = true
		if model.GetOracleTerm(timestamp) >= t.oracleTerm {
			next.transactions[id] = transaction{phase: proposed, leaderID: t.leaderID, lowerBound: timestamp - 1, writesKey: t.writesKey}
			if p.defect == confirmedAtProposal {
				l.confirmed = max(l.confirmed, timestamp)
			}
			p.add(steps, &next, "leader %d accepts %d, and proposes transaction %d", t.leaderID, timestamp, id)
		} else if p.defect == unacceptedGrant {
			p.add(steps, &next, "leader %d receives %d, for which it has no witnesses", t.leaderID, timestamp)
		}
	}
}

// addCurrentLeaderSteps adds the steps that need a quorum, and the election of a successor. A commit and its
// apply are separate steps, so an election between them is an entry that survives.
func (p protocol) addCurrentLeaderSteps(s *state, leaderID uint8, steps *steps) {
	l, next := s.leaders[leaderID], *s
	next.leaders[leaderID].confirmed = s.oracle.GetNewest()
	p.add(steps, &next, "leader %d is confirmed for %d by a ReadIndex", leaderID, s.oracle.GetNewest())

	for id, t := range s.transactions {
		if t.phase != proposed || t.leaderID != leaderID {
			continue
		}
		next, timestamp := *s, t.lowerBound+1
		if t.writesKey && !s.versions.Contains(timestamp) {
			next.versions.Add(timestamp)
			p.add(steps, &next, "transaction %d commits at %d", uint8(id), timestamp)
			continue
		}
		next.transactions[id] = transaction{phase: ended}
		if next.leaders[leaderID].confirmed = max(l.confirmed, timestamp); t.writesKey {
			next.leaders[leaderID].versions.Add(timestamp)
		}
		p.add(steps, &next, "leader %d applies transaction %d, and is confirmed for %d", leaderID, uint8(id), timestamp)
	}
	if p.hasIngestion && p.canIssue(s) {
		p.addIngestionSteps(s, leaderID, steps)
	}
	if p.hasSplit && !l.isChild {
		p.addSplitStep(s, leaderID, steps)
	}
	if s.leaderCount < p.leaderCount {
		successor := leader{isChild: l.isChild, versions: s.versions}
		if s.isSplitCommitted && !l.isChild {
			successor.split = splitApplied
		}
		if p.defect == noOwnTermEntry {
			successor.versions = l.versions
		}
		if p.defect == markPerStore && leaderID > 0 {
			successor.hasGrant = s.leaders[leaderID-1].hasGrant
		}
		next = *s
		next.leaders[leaderID].isDeposed = true
		next.startLeader(successor)
		p.add(steps, &next, "leader %d succeeds leader %d", s.leaderCount, leaderID)
	}
}

// addIngestionSteps dates an ingested version at the end of its restore, since no reader has an earlier timestamp.
func (p protocol) addIngestionSteps(s *state, leaderID uint8, steps *steps) {
	l, next := s.leaders[leaderID], *s
	if !l.hasGrant {
		timestamp := next.oracle.Issue(s.oracle.GetTerm(), true)
		next.leaders[leaderID].hasGrant = true
		p.add(steps, &next, "leader %d accepts the marked grant %d, for no transaction", leaderID, timestamp)
	}
	if l.split == noSplit && (l.hasGrant || p.defect == unfencedIngestion) {
		next = *s
		timestamp := next.oracle.Issue(s.oracle.GetTerm(), false)
		next.versions.Add(timestamp)
		next.leaders[leaderID].versions.Add(timestamp)
		p.add(steps, &next, "leader %d ingests the key, and the restore ends at %d", leaderID, timestamp)
	}
}

func (p protocol) addSplitStep(s *state, leaderID uint8, steps *steps) {
	next := *s
	_, isLocked := s.getReadBound(leaderID)
	switch l := &next.leaders[leaderID]; {
	case l.split == noSplit && !isLocked:
		l.split = splitProposed
		p.add(steps, &next, "leader %d proposes the split", leaderID)
	case l.split == splitProposed && !s.isSplitCommitted:
		next.isSplitCommitted = true
		p.add(steps, &next, "the split commits")
	case l.split == splitProposed:
		l.split = splitApplied
		p.add(steps, &next, "leader %d applies the split", leaderID)
	}
}

// add records a step, after every leader has served every read that it may.
func (p protocol) add(steps *steps, next *state, format string, arguments ...uint8) {
	observed := *next
	for leaderID := range next.leaderCount {
		observed.missed |= model.NewRange(0, p.getMaxRead(next, leaderID)) &^ next.leaders[leaderID].versions
	}
	steps.Add(observed, format, arguments...)
}

// getMaxRead returns the highest timestamp at which the leader may read the key, or 0.
func (p protocol) getMaxRead(s *state, leaderID uint8) uint8 {
	l := s.leaders[leaderID]
	if l.split == splitApplied || l.split == splitProposed && p.defect != noSplitBlock {
		return 0
	}
	bound, _ := s.getReadBound(leaderID)
	var maxRead uint8
	for timestamp := range (s.oracle.Issued & model.NewRange(0, bound)).All() {
		if p.getMinRequirement(s, timestamp) <= l.confirmed || p.defect == noConfirmation {
			maxRead = timestamp
		}
	}
	return maxRead
}

// getMinRequirement returns the lowest value that a reader at timestamp can send, from any pair.
func (p protocol) getMinRequirement(s *state, timestamp uint8) uint8 {
	requirement := timestamp
	for pairTimestamp := range s.oracle.Issued.All() {
		fence := s.oracle.GetFence(pairTimestamp)
		if p.defect == fenceWithoutStart {
			fence = s.oracle.GetLastMarked(pairTimestamp)
		}
		if pairTimestamp >= timestamp || p.defect == olderPair {
			requirement = min(requirement, fence)
		}
	}
	return requirement
}

func (protocol) FindViolation(s *state, _ bool) model.Property {
	if s.versions&s.missed != 0 {
		return exactReads
	}
	return ""
}

func (p protocol) VisitGoals(s *state, visit func(string, bool)) {
	first, second := s.leaders[0], s.leaders[1]
	visit(goalDeposedRead, first.isDeposed && p.getMaxRead(s, 0) > first.confirmed)
	visit(goalEarlyChild, first.split == splitProposed && !first.isDeposed && second.versions != first.versions && second.isChild)
	visit(goalUnmarked, second.versions&^first.versions&^s.oracle.Fences != 0)
	visit(goalIngestion, p.transactionCount == 0 && second.versions&^first.versions != 0)
}
