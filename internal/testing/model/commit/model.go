// Package commit models two transactions in two regions of one key each: locks, grants, refusals, early
// resolve, recovery, elections, and the dropping of outcomes.
//
// A region is its committed state, the uncommitted entries of its current leader, and its deposed leaders,
// which keep serving from memory and whose entries never commit. The coordinator has no state. Its messages
// and those of recovery carry facts about the regions, so each is deliverable from when its fact holds.
//
// The oracle is a counter, as package timestamp justifies. A leader is safe up to the first grant of a
// successor, as package fence justifies.
package commit

import "github.com/readset/readset/internal/testing/model"

const (
	regionCount      = 2
	transactionCount = 2
	maxTermCount     = 3
	maxEntryCount    = 3
)

// access is what a transaction does with the key of one region.
type access uint8

const (
	reads access = 1 << iota
	writes
)

type footprint [regionCount]access

// budget limits the events that would make the model infinite or too large.
type budget struct {
	electionCount uint8
	// extraGrantCount limits grants that reach one participant only, as after an oracle failover.
	extraGrantCount uint8
	floorCount      uint8
}

type protocol struct {
	footprints [transactionCount]footprint
	budget     budget
	entryCount uint8 // uncommitted, per region
	// validUntil, unless 0, is above the commit timestamp of the first transaction.
	validUntil uint8
	defect     defect
}

// phase is the progress of a transaction at one leader.
type phase uint8

const (
	unknown  phase = iota
	locked         // validated, and awaits a grant
	proposed       // its prepare is an uncommitted entry
	prepared
	committedEarly // the rows are written and the locks released, but the resolve is not committed
	abortedEarly
	ended
)

// lock is a leader's memory of a transaction.
type lock struct {
	phase      phase
	lowerBound uint8
	version    uint8 // the timestamp at which this leader has the transaction's rows, or 0
}

func (l lock) isHeld() bool { return l.phase >= locked && l.phase <= prepared }

type leader struct {
	locks    [transactionCount]lock
	hasFloor bool
	// fence is the first grant of a successor, or 0.
	fence uint8
}

type command uint8

const (
	noCommand command = iota
	prepareCommand
	commitCommand
	abortCommand // also the refusal of a transaction that is not prepared
	floorCommand // raises the floor above the snapshots of all transactions
)

type entry struct {
	command       command
	id, timestamp uint8
}

type status uint8

const (
	noRecord status = iota
	preparedRecord
	committedRecord
	abortedRecord
)

// record is a region's committed state for one transaction.
type record struct {
	status status
	// prepareTimestamp and version outlive the record, since a delayed reply or the rows still carry them.
	prepareTimestamp, version uint8
}

type region struct {
	leaders  [maxTermCount]leader
	entries  [maxEntryCount]entry
	records  [transactionCount]record
	term     uint8
	hasFloor bool
	// watermarks has the highest that a leader could have reported for each transaction, by excluding all others.
	watermarks [transactionCount]uint8
}

type participant struct {
	hasAsked bool
	term     uint8 // that the Prepare names, once hasAsked
	grant    uint8 // the newest on its way
	// missedUpTo is the highest timestamp at which a leader could have served a read without this transaction's write.
	missedUpTo uint8
}

type transaction struct {
	participants [regionCount]participant
	snapshot     uint8
	// newestAtStart is at or above every commit that was acknowledged before the transaction started.
	newestAtStart         uint8
	hasStarted, isGranted bool
	// isRefused is true once a message says that the transaction has aborted.
	isRefused bool
}

type state struct {
	regions      [regionCount]region
	transactions [transactionCount]transaction
	budget       budget
	newest       uint8
}

type steps = model.Steps[state]

func (p *protocol) GetInitialState() state { return state{budget: p.budget} }

func (p *protocol) AddSteps(s state, steps *steps) {
	for id := range uint8(transactionCount) {
		p.addGrantSteps(&s, id, steps)
	}
	for regionID := range uint8(regionCount) {
		p.addLogSteps(&s, regionID, steps)
		for id := range uint8(transactionCount) {
			if p.footprints[id][regionID] == 0 {
				continue
			}
			p.addOutcomeSteps(&s, regionID, id, steps)
			for term := range s.regions[regionID].term + 1 {
				p.addLeaderSteps(&s, address{regionID, term, id}, steps)
			}
		}
	}
}

// add records a step, after every leader has served every read and reported every watermark that it may.
func (p *protocol) add(steps *steps, next state, format string, arguments ...uint8) {
	p.observe(&next)
	steps.Add(next, format, arguments...)
}

func (p *protocol) isOneRegion(id uint8) bool {
	return p.footprints[id][0] == 0 || p.footprints[id][1] == 0
}

// getCommitTimestamp returns 0 unless the prepares of all participants are committed.
func (p *protocol) getCommitTimestamp(s *state, id uint8) uint8 {
	var timestamp uint8
	for regionID, access := range p.footprints[id] {
		prepareTimestamp := s.regions[regionID].records[id].prepareTimestamp
		if access != 0 && prepareTimestamp == 0 {
			return 0
		}
		timestamp = max(timestamp, prepareTimestamp)
	}
	return timestamp
}

func (p *protocol) addGrantSteps(s *state, id uint8, steps *steps) {
	var participants, requesters model.Set
	for regionID := range uint8(regionCount) {
		if p.footprints[id][regionID] != 0 {
			participants.Add(regionID)
		}
		if s.transactions[id].participants[regionID].hasAsked {
			requesters.Add(regionID)
		}
	}
	isGathered := requesters == participants || p.defect == noGathering && requesters != 0 || p.defect == prefetchedGrant
	if isGathered && participants != 0 && !s.transactions[id].isGranted {
		next := issueGrant(*s, id, participants)
		next.transactions[id].isGranted = true
		p.add(steps, next, "the oracle grants %d to transaction %d", next.newest, id)
	}
	if s.budget.extraGrantCount > 0 && !p.isOneRegion(id) {
		for regionID := range requesters.All() {
			next := issueGrant(*s, id, model.NewSet(regionID))
			next.budget.extraGrantCount--
			p.add(steps, next, "another oracle grants %d to transaction %d, for region %d only", next.newest, id, regionID)
		}
	}
}

func issueGrant(s state, id uint8, regionIDs model.Set) state {
	s.newest++
	for regionID := range regionIDs.All() {
		participant := &s.transactions[id].participants[regionID]
		participant.grant = s.newest
		for term := range participant.term {
			if predecessor := &s.regions[regionID].leaders[term]; predecessor.fence == 0 {
				predecessor.fence = s.newest
			}
		}
	}
	return s
}
