package commit

import "github.com/readset/readset/internal/testing/model"

const (
	atomicity       model.Property = "a transaction has one outcome and one timestamp"
	exactReads      model.Property = "a read sees every commit at or below its timestamp"
	serializability model.Property = "what a transaction read is unchanged up to its commit"
	realTimeOrder   model.Property = "a commit follows those acknowledged before its start"
	validity        model.Property = "a transaction commits below the end of its validity"
	termination     model.Property = "a state without steps has no lock, and every commit is in the log of each participant"

	goalBothCommit      = "both transactions commit"
	goalTwoPrepares     = "a region stores two prepares, and a new leader locks for both"
	goalDifferentGrants = "a transaction commits with different grants"
	goalDroppedOutcome  = "an outcome is dropped while a deposed leader holds the lock"
)

// defect removes one rule from the protocol.
type defect string

const (
	noSharedLocks                defect = "no-shared-locks"
	noValidation                 defect = "no-validation"
	noGathering                  defect = "grant-before-all-have-asked"
	prefetchedGrant              defect = "grant-before-the-transaction-starts"
	commitAtOwnGrant             defect = "commit-at-own-grant"
	noticeAtProposal             defect = "notice-before-the-prepare-is-durable"
	noticesBeforeOwnPrepare      defect = "notices-commit-before-the-own-prepare"
	validityCheckedOnce          defect = "only-first-participant-checks-validity"
	prepareWithoutTerm           defect = "prepare-names-no-term"
	refusalForgotten             defect = "refusal-forgotten"
	refusalAfterProposal         defect = "refusal-after-proposal"
	locksLost                    defect = "successor-takes-no-locks"
	sharedLocksLost              defect = "successor-takes-no-shared-locks"
	missingRecordIsRefusal       defect = "missing-record-is-a-refusal"
	noRefusalEntry               defect = "query-never-refuses"
	applyIgnoresRefusal          defect = "apply-ignores-refusal"
	applyIgnoresFloor            defect = "apply-ignores-floor"
	earlyResolveForgotten        defect = "early-resolve-forgets-unapplied-prepare"
	earlyResolveDeletesPrepare   defect = "early-resolve-deletes-stored-prepare"
	tooOldAbortsEarly            defect = "too-old-aborts-early"
	tooOldIsRefusal              defect = "prepare-below-floor-is-refused"
	coordinatorAbortsTooOld      defect = "coordinator-aborts-on-too-old"
	refusalBelowFloor            defect = "refusal-stored-below-floor"
	dropWithoutFloor             defect = "drop-without-floor"
	dropWithoutWatermark         defect = "drop-without-watermark"
	watermarkOfUnsafeLeader      defect = "watermark-of-unsafe-leader"
	watermarkIgnoresSharedLocks  defect = "watermark-ignores-shared-locks"
	watermarkIgnoresEarlyResolve defect = "watermark-ignores-early-resolve"
	watermarkAtProposal          defect = "watermark-passes-uncommitted-resolve"
)

// FindViolation checks strict serializability in the order of the commit timestamps. Together, exactReads
// and serializability say that a transaction read the versions just below its commit.
func (p *protocol) FindViolation(s *state, isTerminal bool) model.Property {
	for id := range uint8(transactionCount) {
		t, timestamp, otherTimestamp := &s.transactions[id], p.getCommitTimestamp(s, id), p.getCommitTimestamp(s, 1-id)
		if timestamp != 0 && t.isRefused {
			return atomicity
		}
		if timestamp != 0 && timestamp <= t.newestAtStart {
			return realTimeOrder
		}
		if id == 0 && p.validUntil != 0 && timestamp >= p.validUntil {
			return validity
		}
		for regionID, access := range p.footprints[id] {
			r := &s.regions[regionID]
			for term := range r.term + 1 {
				if version := r.leaders[term].locks[id].version; version != 0 && version != timestamp {
					return atomicity
				}
			}
			isOverwritten := p.footprints[1-id][regionID]&writes != 0 && t.snapshot < otherTimestamp && otherTimestamp < timestamp
			switch {
			case timestamp != 0 && timestamp <= t.participants[regionID].missedUpTo:
				return exactReads
			case access&reads != 0 && isOverwritten:
				return serializability
			case isTerminal && access != 0 && (r.leaders[r.term].locks[id].isHeld() || r.records[id].version != timestamp):
				return termination
			}
		}
	}
	return ""
}

func (p *protocol) VisitGoals(s *state, visit func(string, bool)) {
	r, isCommitted := &s.regions[0], p.getCommitTimestamp(s, 0) != 0
	locks := &r.leaders[r.term].locks
	visit(goalBothCommit, isCommitted && p.getCommitTimestamp(s, 1) != 0)
	visit(goalTwoPrepares, isCommitted && locks[0].phase == prepared && locks[1].phase == prepared)
	visit(goalDifferentGrants, isCommitted && r.records[0].prepareTimestamp != s.regions[1].records[0].prepareTimestamp)
	visit(goalDroppedOutcome, isCommitted && s.regions[1].isTooOld(0) && r.leaders[0].locks[0].isHeld())
}
