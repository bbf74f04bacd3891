// Package timestamp models a grant in one round trip: the oracle's leader issues the timestamp, and a
// quorum of witnesses reports the leader's term.
//
// The property concerns one participant, and participants are symmetric, so the model follows one. The
// requests of the others may reach any oracle at any time. An election is one step, since voters that
// stop reporting as late as possible are the worst case.
package timestamp

import "github.com/readset/readset/internal/testing/model"

const (
	// realTimeOrder covers every issued timestamp, accepted or not, because frames publish them without a quorum.
	realTimeOrder model.Property = "an accepted grant exceeds every timestamp issued before the locks were taken"
	uniqueness    model.Property = "no timestamp is issued twice"

	goalTwoTerms      = "grants of two terms are acceptable"
	goalDeposedOracle = "a grant that a deposed oracle issued is acceptable"
	goalRepeatedGrant = "a repeated grant is acceptable"
	goalRemovedLeader = "the grant of a leader that is no voter is acceptable"
)

// defect removes one rule from the protocol.
type defect string

const (
	noWitnesses         defect = "no-witnesses"
	witnessAfterVote    defect = "witness-reports-after-voting"
	reportBeforeLocks   defect = "report-from-before-the-locks"
	reportOfOtherTerm   defect = "report-of-another-term"
	staleVoters         defect = "requester-uses-its-own-voter-list"
	nonVoterCounts      defect = "non-voter-counts"
	noGathering         defect = "grant-before-all-have-asked"
	secondLock          defect = "transaction-locks-twice"
	startBelowCeiling   defect = "oracle-starts-below-the-ceiling"
	twoMembershipsAhead defect = "two-uncommitted-membership-changes"
)

const (
	nodeCount    = 4
	maxTermCount = 3
	termSize     = 4 // timestamps between two ceilings
)

// memberships replaces node 0, the first leader, with node 3, and then shrinks the group.
var memberships = []model.Set{model.NewSet(0, 1, 2), model.NewSet(0, 1, 2, 3), model.NewSet(1, 2, 3), model.NewSet(2, 3)}

type protocol struct {
	termCount, membershipChangeCount, timestampCount uint8
	defect                                           defect
}

// oracle is the leader of one term. It serves until its node votes in a higher term.
type oracle struct {
	node, membership, last uint8
	grant                  uint8 // that it remembers for the transaction
	hasRequest             bool  // of the participant
}

// reply is a grant on its way to the participant. A later reply of the term may replace it.
type reply struct {
	timestamp, membership   uint8
	isRepeat, isFromDeposed bool
}

type state struct {
	issued  model.Set
	reports [maxTermCount]model.Set // the nodes that have reported each term
	oracles [maxTermCount]oracle
	replies [maxTermCount]reply
	// votedTerms holds the highest term in which each node has voted. A node may report that term or any
	// later one, which includes all that a witness does if it reports only a leader that it follows.
	votedTerms                              [nodeCount]uint8
	term                                    uint8
	proposedMembership, committedMembership uint8
	newestAtLock                            uint8
	isLocked, hasDuplicate                  bool
}

// GetInitialState has the reports that answered an earlier request.
func (p protocol) GetInitialState() state { return p.collectReports(state{}) }

func (p protocol) AddSteps(s state, steps *model.Steps[state]) {
	if !s.isLocked || p.defect == secondLock {
		next := s
		next.isLocked, next.newestAtLock, next.replies = true, s.issued.GetMax(), [maxTermCount]reply{}
		if p.defect != reportBeforeLocks {
			next.reports = [maxTermCount]model.Set{}
		}
		steps.Add(p.collectReports(next), "the participant takes its locks and asks all nodes, and the witnesses answer")
	}
	for term := range s.term + 1 {
		if s.votedTerms[s.oracles[term].node] == term {
			p.addOracleSteps(s, term, steps)
		}
	}
	p.addMembershipSteps(s, steps)
	if s.term+1 < p.termCount {
		p.addElectionSteps(s, steps)
	}
}

// collectReports has every witness answer. A report only makes more grants acceptable, so that is the worst case.
func (p protocol) collectReports(s state) state {
	for term := range p.termCount {
		for node, votedTerm := range s.votedTerms {
			if votedTerm <= term || p.defect == witnessAfterVote {
				s.reports[term].Add(uint8(node))
			}
		}
	}
	return s
}

func (p protocol) addOracleSteps(s state, term uint8, steps *model.Steps[state]) {
	o := s.oracles[term]
	if s.isLocked {
		next := s
		if o.grant == 0 {
			next.oracles[term].hasRequest = true
			steps.Add(next, "oracle %d receives the request", term)
		} else {
			next.replies[term] = reply{timestamp: o.grant, membership: o.membership, isRepeat: true}
			steps.Add(next, "oracle %d receives the request, and repeats grant %d", term, o.grant)
		}
	}
	if o.grant != 0 {
		next := s
		next.oracles[term].grant = 0
		steps.Add(next, "oracle %d forgets its grant", term)
	}
	if s.issued.GetCount() == int(p.timestampCount) {
		return
	}
	next, timestamp := s, o.last+1
	next.oracles[term].last, next.hasDuplicate = timestamp, s.issued.Contains(timestamp)
	next.issued.Add(timestamp)
	steps.Add(next, "oracle %d issues %d to another requester", term, timestamp)
	if o.grant == 0 && (o.hasRequest || p.defect == noGathering) {
		next.oracles[term].grant, next.oracles[term].hasRequest = timestamp, false
		if o.hasRequest {
			next.replies[term] = reply{timestamp: timestamp, membership: o.membership, isFromDeposed: term < s.term}
		}
		steps.Add(next, "oracle %d receives another participant's request, and grants %d", term, timestamp)
	}
}

// addMembershipSteps follows etcd/raft, where a change takes effect when it is applied.
func (p protocol) addMembershipSteps(s state, steps *model.Steps[state]) {
	o, next := s.oracles[s.term], s
	switch {
	case s.proposedMembership > s.committedMembership:
		next.committedMembership = s.proposedMembership
		steps.Add(next, "membership %d commits", next.committedMembership)
	case o.membership < s.committedMembership:
		next.oracles[s.term].membership++
		steps.Add(next, "oracle %d applies membership %d", s.term, o.membership+1)
	}
	isAllowed := o.membership == s.proposedMembership || p.defect == twoMembershipsAhead
	if isAllowed && s.proposedMembership < p.membershipChangeCount {
		next = s
		next.proposedMembership++
		steps.Add(next, "oracle %d proposes membership %d", s.term, next.proposedMembership)
	}
}

// addElectionSteps elects a node whose log ends with the committed or the proposed membership, under that
// membership or the one before it. The winner applies its whole log before it serves.
func (p protocol) addElectionSteps(s state, steps *model.Steps[state]) {
	next := s
	next.term++
	start := next.term * termSize
	if p.defect == startBelowCeiling {
		start = s.issued.GetMax()
	}
	for logged := s.committedMembership; logged <= s.proposedMembership; logged++ {
		next.proposedMembership, next.committedMembership = logged, logged
		for applied := max(logged, 1) - 1; applied <= s.committedMembership; applied++ {
			for voters := range model.Set(1 << nodeCount) {
				if voters&^memberships[applied] != 0 || !canElect(voters, applied) {
					continue
				}
				next.votedTerms = s.votedTerms
				for node := range voters.All() {
					next.votedTerms[node] = next.term
				}
				for node := range voters.All() {
					next.oracles[next.term] = oracle{node: node, membership: logged, last: start}
					steps.Add(next, "nodes %04b of membership %d elect node %d as oracle %d", uint8(voters), applied, node, next.term)
				}
			}
		}
	}
}

// canElect also accepts a joint quorum for membership 1, which may be Raft's joint configuration of its neighbors. Witnesses
// need a majority of all its voters in either case.
func canElect(nodes model.Set, membership uint8) bool {
	return isQuorum(nodes, memberships[membership]) || membership == 1 && isQuorum(nodes, memberships[0]) && isQuorum(nodes, memberships[2])
}

func isQuorum(nodes, voters model.Set) bool { return 2*(nodes&voters).GetCount() > voters.GetCount() }

// isAcceptable reports whether the participant may accept the reply of term.
func (p protocol) isAcceptable(s *state, term uint8) bool {
	if s.replies[term].timestamp == 0 {
		return false
	}
	nodes, voters := s.reports[term]|model.NewSet(s.oracles[term].node), memberships[s.replies[term].membership]
	switch p.defect {
	case noWitnesses:
		return true
	case reportOfOtherTerm:
		nodes |= s.reports[s.term]
	case staleVoters:
		voters = memberships[0]
	case nonVoterCounts:
		return 2*nodes.GetCount() > voters.GetCount()
	}
	return isQuorum(nodes, voters)
}

func (p protocol) FindViolation(s *state, _ bool) model.Property {
	if s.hasDuplicate {
		return uniqueness
	}
	for term := range s.term + 1 {
		if p.isAcceptable(s, term) && s.replies[term].timestamp <= s.newestAtLock {
			return realTimeOrder
		}
	}
	return ""
}

func (p protocol) VisitGoals(s *state, visit func(string, bool)) {
	if reply := s.replies[0]; p.isAcceptable(s, 0) {
		visit(goalTwoTerms, p.isAcceptable(s, 1))
		visit(goalDeposedOracle, reply.isFromDeposed)
		visit(goalRepeatedGrant, reply.isRepeat)
		visit(goalRemovedLeader, !memberships[reply.membership].Contains(s.oracles[0].node))
	}
}
