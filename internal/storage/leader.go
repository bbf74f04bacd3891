package storage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/txn"
	"github.com/readset/readset/internal/wire"
)

// leader is what a replica keeps in memory during one term of leadership. It starts once an entry of
// that term is applied, so the applied state holds every commit and prepare of earlier terms.
type leader struct {
	*replica
	// proposals are the commands of this term that are not applied yet, in log order.
	proposals       []proposal
	publishedCommit publishedCommit

	// transactions hold or await locks, in order of arrival. There are few, so conflicts are found by
	// comparing with each.
	transactions     []*transaction
	transactionsByID map[txn.ID]*transaction
	// refusals are the transactions that this term will not accept, which needs no log entry because a
	// prepare is valid in one term only.
	refusals    map[txn.ID]*wire.Failure
	hasNewRoom  bool // a lock has ended since the waiting transactions were last tried
	split       *pendingSplit
	maintenance maintenance

	closedTimestamp kv.Timestamp // see isClosed
	announcementID  uint64       // 0 while the region is not in the feed
	quorumHoldID    uint64
	quorumHoldBound kv.Timestamp
}

type proposal struct {
	command *wire.Command
	// onApplied gets the command's result, or NOT_LEADER if the term ends first; the command may then
	// still be applied. It may be nil.
	onApplied func(value uint64, failure *wire.Failure)
}

func (r *replica) startLeader() {
	n := r.node
	l := &leader{
		replica: r, transactionsByID: map[txn.ID]*transaction{}, refusals: map[txn.ID]*wire.Failure{},
		maintenance: newMaintenance(n, r.regionID),
	}
	r.leader, n.replicas.leaders = l, append(n.replicas.leaders, l)
	r.election = election{}
	for index := range r.members {
		r.members[index].acceptedGeneration = 0
	}
	l.countLeads(1)
	prepares := slices.SortedFunc(maps.Values(r.state.Prepares), func(a, b *wire.PreparedTransaction) int {
		return cmp.Compare(a.Timestamp, b.Timestamp)
	})
	for _, prepared := range prepares {
		l.restorePrepare(prepared)
	}
	n.rounds.isRequested, n.reporter.isChanged = true, true
	n.metrics.electionCount.Inc()
	r.keepTicking()
	if r.regionID == wire.SystemRegionID {
		n.system = newSystemService(l)
	}
}

// stop ends the term's services. Its locks end with it, which is safe because the region leaves the
// feed at the same time, and the next leader finds every surviving proposal in its log.
func (l *leader) stop() {
	n := l.node
	l.withdraw()
	l.countLeads(-1)
	l.leader, n.replicas.leaders = nil, removeElement(n.replicas.leaders, l)
	l.operation, n.reporter.isChanged = nil, true
	failure := l.newNotLeaderFailure()
	for _, t := range l.transactions {
		for _, to := range t.requesters {
			n.replyFailure(to, failure)
		}
	}
	for _, pending := range l.proposals {
		if pending.onApplied != nil {
			pending.onApplied(0, failure)
		}
	}
	if l.split != nil {
		l.endSplit(failure)
	}
	if l.regionID == wire.SystemRegionID {
		n.system.stop(failure)
	}
	n.retryReads()
}

// isCurrent reports whether the term of this leader continues. Callbacks check it.
func (l *leader) isCurrent() bool { return l.leader == l }

func (l *leader) newNotLeaderFailure() *wire.Failure {
	return wire.NewFailure(wire.Failure_NOT_LEADER, "store at %s is giving up leadership of region %d", l.node.config.Address, l.regionID)
}

// countLeads adds the leader to, or removes it from, the peers that its rounds must probe.
func (l *leader) countLeads(delta int) {
	for _, m := range l.members {
		if m.peer != nil && !m.IsLearner {
			m.peer.leadCount += delta
			m.peer.HasUnacceptedClaims = true
		}
	}
}

// propose appends a command to the log. It fails at once during a leadership transfer.
func (l *leader) propose(command *wire.Command, onApplied func(uint64, *wire.Failure)) {
	command.Term = l.term
	data, err := command.MarshalVT()
	if err == nil {
		l.node.announceLargeEntry(len(data))
		err = l.raft.Propose(data)
	}
	if err != nil {
		if onApplied != nil {
			onApplied(0, l.newNotLeaderFailure())
		}
		return
	}
	l.proposals = append(l.proposals, proposal{command, onApplied})
	l.publishedCommit.withheldBytes += len(data) + withheldEntryBytes
	l.markChanged()
	l.keepTicking()
}

// resumeWaiters continues whatever waited for the entries just applied.
func (l *leader) resumeWaiters() {
	for l.hasNewRoom {
		l.hasNewRoom = false
		l.advanceSplit()
		for _, t := range slices.Clone(l.transactions) {
			if t.phase == phaseWaiting {
				l.tryLock(t)
			}
		}
		l.node.retryReads()
	}
	l.advanceOperation()
}

// tick reports whether the leader has work in progress.
func (l *leader) tick() bool {
	l.tickTransactions()
	l.tickSplit()
	l.advanceOperation()
	return len(l.transactions) > 0 || l.split != nil || l.operation != nil
}
