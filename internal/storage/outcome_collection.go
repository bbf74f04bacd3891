package storage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

const (
	// A tick starts minOutcomeChecksPerTick checks, or one in outcomeCheckDivisor of a longer queue, so that
	// collection keeps up with any rate of commits and never occupies the loop for long.
	minOutcomeChecksPerTick = 128
	outcomeCheckDivisor     = 256
	// maxCollectedOutcomeCount bounds the commits that one log entry drops.
	maxCollectedOutcomeCount = 512
)

// outcomeCollection is a leader's progress in dropping the records of old transactions. A commit's outcome
// may go only when no participant can still ask for it, so each must first confirm that it has resolved.
type outcomeCollection struct {
	startTime            time.Duration // of the last pass
	floor, previousFloor kv.Timestamp  // of the last two passes
	passCount            int
	waitingCount         int // of its checks in Node.outcomeChecks
	// resolvedIDs are the commits that every participant has confirmed, and that no proposal has named yet.
	resolvedIDs []*wire.TransactionID
}

type outcomeCheck struct {
	leader  *leader
	outcome *wire.TransactionOutcome
}

// collectOutcomes starts a pass if one is due: it drops what the last one confirmed, and queues the next checks.
func (l *leader) collectOutcomes() {
	n, c := l.node, &l.maintenance.outcomes
	if n.now-c.startTime < n.tuning.TransactionRetention/2 || c.waitingCount > 0 {
		return
	}
	c.startTime, c.previousFloor, c.floor = n.now, c.floor, n.getTimestampBefore(n.tuning.TransactionRetention)
	c.passCount++
	maps.DeleteFunc(l.refusals, func(id txn.ID, _ *wire.Failure) bool { return id.SnapshotTimestamp < c.floor })
	isResolved := map[txn.ID]bool{}
	for _, id := range c.resolvedIDs {
		isResolved[txn.NewID(id)] = true
	}
	var checks []outcomeCheck
	isCollectable := len(c.resolvedIDs) > 0
	for id, outcome := range l.state.Outcomes {
		if id.SnapshotTimestamp < c.floor && outcome.CommitTimestamp == 0 {
			isCollectable = true
		} else if id.SnapshotTimestamp < c.floor && !isResolved[id] {
			checks = append(checks, outcomeCheck{l, outcome})
		}
	}
	if isCollectable {
		l.dropResolvedOutcomes()
	}
	slices.SortFunc(checks, func(a, b outcomeCheck) int { return cmp.Compare(a.outcome.CommitTimestamp, b.outcome.CommitTimestamp) })
	n.outcomeChecks, c.waitingCount = append(n.outcomeChecks, checks...), len(checks)
}

func (l *leader) dropResolvedOutcomes() {
	c := &l.maintenance.outcomes
	l.proposeCollect(&wire.Collect{Floors: &wire.Floors{Transaction: c.floor}, ResolvedIds: c.resolvedIDs})
	c.resolvedIDs = nil
}

func (n *Node) tickOutcomeChecks() {
	if n.deferredTickCount > 0 {
		return // deferred ticks share one turn
	}
	checkCount := min(len(n.outcomeChecks), max(minOutcomeChecksPerTick, len(n.outcomeChecks)/outcomeCheckDivisor))
	for _, check := range n.outcomeChecks[:checkCount] {
		if check.leader.maintenance.outcomes.waitingCount--; check.leader.isCurrent() {
			check.leader.checkResolved(check.outcome)
		}
	}
	clear(n.outcomeChecks[:checkCount])
	n.outcomeChecks = n.outcomeChecks[checkCount:]
}

func (l *leader) checkResolved(outcome *wire.TransactionOutcome) {
	n, c := l.node, &l.maintenance.outcomes
	// Only an outcome that earlier passes failed to check is worth asking every store about.
	attemptCount := 1
	if outcome.Id.SnapshotTimestamp < c.previousFloor {
		attemptCount = c.passCount
	}
	remainingCount := len(outcome.Participants)
	for _, participant := range outcome.Participants {
		resolve := &wire.Resolve{RegionId: participant.RegionId, Id: outcome.Id, CommitTimestamp: outcome.CommitTimestamp}
		addresses := []string{n.config.Address}
		if participant.RegionId != l.regionID {
			addresses = n.getParticipantAddresses(participant, attemptCount)
		}
		n.call(addresses, &wire.Message{Body: &wire.Message_Resolve{Resolve: resolve}}, func(*wire.Message) {
			if remainingCount--; remainingCount == 0 {
				l.recordResolved(outcome.Id)
			}
		})
	}
}

func (l *leader) recordResolved(id *wire.TransactionID) {
	c := &l.maintenance.outcomes
	if c.resolvedIDs = append(c.resolvedIDs, id); len(c.resolvedIDs) >= maxCollectedOutcomeCount && l.isCurrent() {
		l.dropResolvedOutcomes()
	}
}
