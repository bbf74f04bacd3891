package actor

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/closedts"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/system"
	"github.com/readset/readset/internal/storage/txn"
)

const (
	// maxEntryBytes ends a log entry. One command may exceed it.
	maxEntryBytes = 128 << 10
	// maxProposalDelay is how long a command that nobody waits for may wait for one that somebody does.
	maxProposalDelay = 250 * time.Millisecond
	maxVoterCount    = 7
)

// leader is what a replica keeps in memory during one term of leadership. It starts once an entry of that term is
// applied, so the applied state holds every commit and prepare of earlier terms. It is the txn.Leader of its transactions.
type leader struct {
	*actor
	state        *region.State
	closed       *closedts.Tracker
	transactions *txn.Manager
	system       *system.Leader // of the system region
	reads        []*pendingRead // that have had to wait, oldest first
	activeReads  requestSet
	split        *pendingSplit
	merge        *pendingMerge // in which the region is the source
	leaving      *leavingKeys
	collection   collection
	sizing       sizing
	// hasSplitTimedOut describes the last attempt to split.
	hasSplitTimedOut bool
	nextSplitTime    time.Duration // see splitStepInterval
	// isDecidingMerge is set while the commit or the abort of a merge, in which the region is the target, awaits the log.
	isDecidingMerge bool
	// recordCountTime is when the count of request records last began.
	recordCountTime time.Duration
	// proposedPinCount holds an operation back, since a transfer of the leadership would drop those commands.
	proposedPinCount int
	// retainedLogIndex is the last value that was proposed for region.State.RetainedLogIndex.
	retainedLogIndex uint64

	// queued are the commands for the next entry, which is due at proposalTime.
	queued       proposedEntry
	proposalTime time.Duration
	// proposed are the entries of this term that are not applied yet, in log order.
	proposed []proposedEntry
	// systemAnswers wait until the oracle knows of their changes.
	systemAnswers []func()
}

type proposedEntry struct {
	proposal  *format.Proposal
	callbacks []func(*wire.Failure) // parallel to its commands; any may be nil
	timestamp kv.Timestamp          // the newest that was known when it was proposed
}

// StartLeading implements replica.Machine.
func (a *actor) StartLeading() {
	t, r := a.table, a.replica
	l := &leader{actor: a, state: r.State, collection: newCollection(a), recordCountTime: a.now, retainedLogIndex: r.State.RetainedLogIndex}
	r.State.Load.TakeRecordCount()
	l.closed = closedts.NewTracker(func(timestamp kv.Timestamp) {
		t.Metrics.ConfirmationCount.Inc()
		r.RequestConfirmation(timestamp)
	})
	a.leader, a.isStatusChanged = l, true
	l.transactions = txn.NewManager(txn.Config{
		Leader: l, State: r.State, Term: r.Term, Metrics: &t.Metrics.Transactions, Memory: t.transactionMemory,
		Retention: t.Tuning.TransactionRetention, RequestRetention: t.Tuning.RequestRetention,
	})
	l.resumeMerge()
	if t.Metrics.ElectionCount.Inc(); a.regionID == wire.SystemRegionID {
		l.system = &system.Leader{
			Host: t.Host, Oracle: t.OracleServer, Peers: t.Peers, State: r.State, Term: r.Term, Address: t.Address, Announce: t.OnSystemChange,
			RelayCount: t.Tuning.OracleRelayCount, FollowsClockSteps: t.Tuning.FollowsClockSteps, MaxIntentBytes: t.Tuning.MaxHistoryBytes / 8,
			Propose: func(change *format.SystemChange, onApplied func(*wire.Failure)) {
				l.Propose(&format.Command{Body: &format.Command_System{System: change}}, true, onApplied)
			},
		}
	}
}

// stopLeading drops the commands that are not applied without an answer. Those who wait for one ask again.
func (a *actor) stopLeading() {
	l := a.leader
	if l == nil {
		return
	}
	failure := wire.NewFailure(wire.Failure_NOT_LEADER, "store at %s is giving up leadership of region %d", a.table.Address, a.regionID)
	if l.split != nil {
		l.endSplit(failure)
	}
	l.transactions.Stop(failure)
	for _, read := range l.reads {
		l.finishRead(read, failure.ToMessage())
	}
	if a.leader = nil; l.system != nil {
		a.table.OnSystemChange(nil)
	}
}

// receiveRequest reports false if the request needs a quorum that the leader lacks.
func (l *leader) receiveRequest(to wire.Requester, message *wire.Message) bool {
	if request := message.GetSystemRequest(); l.system != nil && message.GetOperation() == nil {
		if request == nil {
			l.Reply(to, wire.NewFailure(wire.Failure_INVALID, "the system region has no keys").ToMessage())
		} else if l.HasLiveQuorum() {
			l.system.ReceiveRequest(request, func(answer *wire.Message) {
				l.systemAnswers = append(l.systemAnswers, func() { l.Reply(to, answer) })
			})
		}
		return request == nil || l.HasLiveQuorum()
	}
	switch body := message.Body.(type) {
	case *wire.Message_Prepare:
		l.transactions.ReceivePrepare(to, body.Prepare)
	case *wire.Message_RenewLease:
		l.transactions.ReceiveRenewLease(body.RenewLease)
	case *wire.Message_Resolve:
		l.table.Clock.ObserveIfPlausible(body.Resolve.GetCommitTimestamp())
		l.transactions.ReceiveResolve(body.Resolve)
	case *wire.Message_RecoveryAnswer:
		l.table.Clock.ObserveIfPlausible(body.RecoveryAnswer.GetState().GetTimestamp())
		l.transactions.ReceiveRecoveryAnswer(body.RecoveryAnswer)
	default:
		return l.HasLiveQuorum() && l.receiveWithQuorum(to, message)
	}
	return true
}

func (l *leader) receiveWithQuorum(to wire.Requester, message *wire.Message) bool {
	switch body := message.Body.(type) {
	case *wire.Message_Changes:
		l.receiveChanges(to, body.Changes)
	case *wire.Message_Read:
		l.receiveRead(to, body.Read)
	case *wire.Message_ReadRequests:
		l.receiveReadRequests(to, body.ReadRequests)
	case *wire.Message_FindCommits:
		l.receiveFindCommits(to, body.FindCommits)
	case *wire.Message_QueryTransaction:
		l.transactions.ReceiveQuery(to, body.QueryTransaction)
	case *wire.Message_Reserve:
		l.transactions.ReceiveReserve(to, body.Reserve)
	case *wire.Message_Ingest:
		l.receiveIngest(to, body.Ingest)
	case *wire.Message_ExpireRequests:
		l.expireRequests(to, body.ExpireRequests)
	case *wire.Message_Split:
		l.startSplit(to, body.Split.GetKeys(), body.Split.GetIsManual())
	case *wire.Message_Operation:
		if body.Operation.GetMergeTarget() != nil {
			l.Reply(to, wire.NewDone(0, l.startMerge(body.Operation)))
		} else {
			l.receiveOperation(to, body.Operation)
		}
	default:
		return false
	}
	return true
}

// expireRequests raises the request floor, which later splits inherit.
func (l *leader) expireRequests(to wire.Requester, request *wire.ExpireRequests) {
	floors := &format.Floors{RequestMillis: request.GetTimeMillis(), UnrecordedRequestMillis: request.GetUnrecordedMillis()}
	l.proposeCollect(&format.Collect{Floors: floors}, func(failure *wire.Failure) {
		if !bytes.Equal(l.state.Region.End, request.GetEnd()) {
			failure = wire.NewFailure(wire.Failure_WRONG_REGION, "region %d has split or merged", l.regionID)
		}
		l.Reply(to, wire.NewDone(0, failure))
	})
}

func (a *actor) receiveOperation(to wire.Requester, request *wire.Operation) {
	var failure *wire.Failure
	info := a.table.GetClusterInfo()
	isUnknown := func(storeID uint64) bool { return info.FindStore(storeID) == nil }
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(request.GetVoterStoreIds()))))
	switch count := len(request.GetVoterStoreIds()); {
	case count == 0 || count > maxVoterCount || count != distinctCount || request.LeaderStoreId != 0 && !slices.Contains(request.VoterStoreIds, request.LeaderStoreId):
		failure = wire.NewFailure(wire.Failure_INVALID, "an operation needs 1 to %d distinct voters, its leader among them", maxVoterCount)
	case slices.ContainsFunc(request.VoterStoreIds, isUnknown):
		failure = wire.NewFailure(wire.Failure_UNAVAILABLE, "store at %s does not know every store of the operation", a.table.Address)
	case request.Generation != 0 && request.Generation != a.replica.GetRegion().GetGeneration():
		failure = wire.NewFailure(wire.Failure_WRONG_REGION, "region %d no longer has generation %d", a.regionID, request.Generation)
	default:
		a.replica.SetOperation(request)
		a.isStatusChanged = true
		if request.IsManual && a.leader != nil { // without a leader, its predecessor has proposed the pin
			a.leader.proposePin(request)
		}
	}
	a.table.Reply(to, wire.NewDone(0, failure))
}

// advance continues whatever waited for the events and entries so far, and reports whether there was any. l may be nil.
func (l *leader) advance() bool {
	if l == nil {
		return false
	}
	if l.system != nil {
		l.system.Update(l.replica.GetVoterPeers())
		l.WakeBy(l.now + system.UpdateInterval)
		for _, answer := range l.systemAnswers {
			answer()
		}
		l.systemAnswers = nil
	}
	hasResumed := l.transactions.ResumeWaiters()
	if l.split != nil {
		l.advanceSplit()
	} else if l.merge != nil {
		l.advanceMerge()
	} else if l.replica.HasOperation() && l.proposedPinCount == 0 {
		if successor, remainder := l.replica.AdvanceOperation(); successor != nil {
			l.table.Send(successor.GetAddress(), &wire.Message{Body: &wire.Message_Operation{Operation: remainder}})
		}
		l.isStatusChanged = l.isStatusChanged || !l.replica.HasOperation()
	}
	if !hasResumed {
		l.proposeQueued()
	}
	return hasResumed
}

func (l *leader) tick() {
	l.transactions.Tick()
	l.tickReads()
	l.tickSplit()
}

// Propose implements txn.Leader.
func (l *leader) Propose(command *format.Command, isUrgent bool, onApplied func(*wire.Failure)) {
	if l.queued.proposal == nil {
		l.queued.proposal, l.proposalTime = &format.Proposal{Term: l.replica.Term}, l.now+maxProposalDelay
	}
	if isUrgent {
		l.proposalTime = 0
	}
	l.queued.proposal.Commands, l.queued.callbacks = append(l.queued.proposal.Commands, command), append(l.queued.callbacks, onApplied)
}

// proposeQueued appends the queued commands to the log. They wait out a leadership transfer.
func (l *leader) proposeQueued() {
	if l.queued.proposal != nil && l.now < l.proposalTime {
		l.WakeBy(l.proposalTime)
		return
	}
	for l.queued.proposal != nil {
		entry, commands := l.queued, l.queued.proposal.Commands
		count, isRoutine := 0, true
		for byteCount := 0; count < len(commands) && byteCount < maxEntryBytes; count++ {
			isRoutine = isRoutine && !concernsFollowers(commands[count])
			prepare := commands[count].GetPrepare()
			byteCount += len(prepare.GetWrites()) + len(prepare.GetGroupVersions()) + len(prepare.GetReads()) + len(commands[count].GetIngest().GetCompressedPairs())
			for _, record := range prepare.GetRecords() {
				byteCount += len(record.Reply)
			}
		}
		rest := proposedEntry{}
		if count < len(commands) {
			entry = proposedEntry{proposal: &format.Proposal{Term: l.replica.Term, Commands: commands[:count]}, callbacks: l.queued.callbacks[:count]}
			rest = proposedEntry{proposal: &format.Proposal{Term: l.replica.Term, Commands: commands[count:]}, callbacks: l.queued.callbacks[count:]}
		}
		data, err := entry.proposal.MarshalVT()
		disk.Check(err)
		if !l.replica.Propose(data, isRoutine) {
			l.WakeBy(l.now + peer.TickInterval)
			return
		}
		entry.timestamp = l.table.Clock.GetTimestamp()
		l.queued, l.proposed = rest, append(l.proposed, entry)
	}
}

// concernsFollowers reports whether a split or a merge waits for the followers to apply command.
func concernsFollowers(command *format.Command) bool {
	switch command.Body.(type) {
	case *format.Command_Split, *format.Command_SplitWithPrepares, *format.Command_Freeze, *format.Command_Merge, *format.Command_AbortMerge:
		return true
	}
	return false
}

func (l *leader) takeProposedEntry() (entry proposedEntry) {
	entry, l.proposed[0], l.proposed = l.proposed[0], proposedEntry{}, l.proposed[1:]
	return entry
}

// postIfLeading runs call in a later batch of events, unless the term has ended by then.
func (l *leader) postIfLeading(call func()) { l.Post(l.guardCall(call), true) }

// guardCall returns a function that runs call unless the term has ended.
func (l *leader) guardCall(call func()) func() {
	return func() {
		if l.leader == l {
			call()
		}
	}
}

// GetUnconfirmedTime implements txn.Leader.
func (l *leader) GetUnconfirmedTime() kv.Timestamp { return l.table.Clock.GetUnconfirmedTime() }

// GetNewestTimestamp implements txn.Leader.
func (l *leader) GetNewestTimestamp() kv.Timestamp { return l.table.Clock.GetTimestamp() }

// HasLiveQuorum implements txn.Leader.
func (l *leader) HasLiveQuorum() bool { return l.replica.HasLiveQuorum() }

// Reply implements txn.Leader.
func (l *leader) Reply(to wire.Requester, message *wire.Message) { l.table.Reply(to, message) }

// RequestGrant implements txn.Leader.
func (l *leader) RequestGrant(request *wire.GrantRequest, onGranted func(kv.Stamp)) {
	l.table.OracleClient.RequestGrant(request, func(stamp kv.Stamp) {
		l.postIfLeading(func() { onGranted(stamp) })
	})
}

// CancelGrant implements txn.Leader.
func (l *leader) CancelGrant(id kv.TransactionID) { l.table.OracleClient.CancelGrant(id, l.regionID) }

// AskParticipant implements txn.Leader.
func (l *leader) AskParticipant(participant *format.Participant, query *wire.QueryTransaction, isBroadcast bool) {
	for _, store := range l.table.GetClusterInfo().Stores {
		if store.State != wire.StoreRecord_REPLACED && (isBroadcast || slices.Contains(participant.StoreIds, store.Id)) {
			l.table.Send(store.Address, &wire.Message{RequestId: 1, Body: &wire.Message_QueryTransaction{QueryTransaction: query}})
		}
	}
}

// SendPrepareNotice implements txn.Leader. Stores that share no region must not start to ping each other for it.
func (l *leader) SendPrepareNotice(storeID uint64, notice *wire.Message) {
	t := l.table
	switch store := t.GetClusterInfo().FindStore(storeID); {
	case store == nil:
	case storeID == t.Peers.GetStoreID():
		t.Send(t.Address, notice)
	case t.Peers.GetPeer(storeID).IsLive():
		t.Send(store.Address, notice)
	default:
		t.SendUnmonitored(store.Address, notice)
	}
}

// StartScan implements txn.Leader.
func (l *leader) StartScan(scan func(engine.Reader) error, onDone func()) {
	reader := l.disk.Flush()
	pool, route := l.chooseReadQueue(l.bulkUntil != 0, &l.scanFlow)
	pool.AddTo(route, batch.JobFunc(func(*batch.Worker) {
		if err := scan(reader); err != nil {
			l.table.Fail(err)
		} else {
			l.postIfLeading(onDone)
		}
	}))
}
