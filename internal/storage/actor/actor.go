package actor

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/oracle"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/replica"
	"github.com/readset/readset/internal/storage/snapshot"
	"github.com/readset/readset/internal/storage/system"
	"github.com/readset/readset/internal/storage/txn"
)

// actor is one region on one store, through all the replicas that the store has of it. It is the replica.Machine of each.
type actor struct {
	table    *Table
	regionID uint64
	mailbox  *batch.Mailbox[event]
	readFlow batch.Flow                           // of ReadPool
	scanFlow batch.Flow                           // likewise, for commits, which must not queue behind the reads
	status   atomic.Pointer[system.ReplicaStatus] // nil without a replica
	wakeTick atomic.Int64                         // 0 unless the region is in Table.timers
	// dataVersion rises before rows that a read could have needed leave the engine.
	dataVersion atomic.Uint64
	// generation is that of the replica's descriptor in the engine, or 0 without a state.
	generation atomic.Uint64
	// durableAttempt is the last attempt for which the replica was durably frozen in this run of the store, or nil.
	durableAttempt atomic.Pointer[format.MergeAttempt]
	// isAbsorbed means that the region no longer exists, and the actor has nothing left to do.
	isAbsorbed atomic.Bool
	// handlerStepCount is odd while the handler runs. checkedStepCount is its value at the last call of Table.CheckProgress.
	handlerStepCount atomic.Uint64
	checkedStepCount uint64
	blockedTime      time.Duration
	// The replica's role in Raft, which is published before any message in that role leaves.
	isLeader   atomic.Bool
	leaderPeer atomic.Pointer[peer.Peer]

	// Only the mailbox's handler uses the fields below.
	now, deadline time.Duration
	disk          *disk.Disk
	flushTime     time.Duration    // of its deferred writes, or 0
	replica       *replica.Replica // or nil
	// destroyedID is that of the last destroyed replica. Neither it nor a lower one is created again, since the new replica
	// would have forgotten its votes.
	destroyedID uint64
	// leader is set once the replica has applied an entry of a term in which it still leads.
	leader      *leader
	transfers   transfers
	maintenance maintenance
	checkpoint  checkpoint
	admission   admission
	freezeAck   freezeAck
	// source is the stopped replica of the right neighbor, from takeSource until deleteSource.
	source          *stoppedReplica
	activeUntil     time.Duration // see activeDuration
	bulkUntil       time.Duration // when the actor leaves Environment.BulkPool, or 0
	isStatusChanged bool
}

// event is a request, a Raft message, or a call.
type event struct {
	to          wire.Requester
	message     *wire.Message
	peer        *peer.Peer
	raftMessage *wire.RaftMessage
	call        func()
	byteCount   int // of message, as counted in Table.backlogByteCount
}

func newActor(table *Table, regionID uint64) *actor {
	a := &actor{table: table, regionID: regionID, now: table.Host.Now(), deadline: host.Forever, disk: disk.New(table.Engine)}
	a.transfers.partial = snapshot.NewPartial(a.disk, regionID)
	a.mailbox = batch.NewMailbox(table.Pool, func(events []event) {
		a.handlerStepCount.Add(1)
		defer a.handlerStepCount.Add(1)
		defer table.releaseBacklog(events)
		if err := a.processBatch(events); err != nil {
			table.Fail(err)
		}
	})
	return a
}

// processBatch takes the events that have arrived, and then carries out their effects together.
func (a *actor) processBatch(events []event) (err error) {
	defer disk.Recover(&err)
	if a.table.isClosed.Load() {
		return nil // its state may be inconsistent after a failure
	}
	a.now = a.table.Host.Now()
	for index := range events {
		switch e := &events[index]; {
		case e.raftMessage != nil:
			if r := a.getReplica(e.raftMessage.To); r != nil {
				r.Receive(e.peer, e.raftMessage)
			}
		case e.message != nil:
			a.receiveRequest(e.to, e.message)
		case e.call != nil:
			e.call()
		}
	}
	if a.now >= a.deadline {
		a.deadline = host.Forever
		a.tick()
	}
	for a.replica != nil && (a.leader.advance() || a.replica.Process()) { //nolint:revive // the condition does the work
	}
	a.flushIfDue()
	a.leaveBulkPoolIfDue()
	a.publishGeneration()
	if a.isStatusChanged {
		a.publishStatus()
	}
	if a.leader != nil {
		a.maintenance.busyTime += a.table.Host.Now() - a.now
	}
	if a.deadline <= a.now {
		a.mailbox.Wake()
	} else if a.deadline != host.Forever {
		a.table.schedule(a, a.deadline)
	}
	return nil
}

// maxWriteDelay is how long the rows of a commit may stay in the disk.DeferredWrites of a follower.
const maxWriteDelay = 250 * time.Millisecond

// flushIfDue ends a batch of events. A leader defers nothing, since its next read would wait for the flush.
func (a *actor) flushIfDue() {
	if a.leader != nil || a.flushTime != 0 && a.now >= a.flushTime {
		a.disk.Flush()
	}
	if hasPendingWrites := a.disk.FlushUnlessDeferred(); hasPendingWrites {
		a.flushTime = cmp.Or(a.flushTime, a.now+maxWriteDelay)
		a.WakeBy(a.flushTime)
	} else {
		a.flushTime = 0
	}
}

func (a *actor) tick() {
	if a.replica == nil {
		return
	}
	a.replica.Tick()
	a.tickTransfers()
	a.acknowledgeFreeze()
	if a.leader != nil {
		a.leader.tick()
	}
	a.tickMaintenance()
}

// Now implements replica.Machine.
func (a *actor) Now() time.Duration { return a.now }

// WakeBy implements replica.Machine.
func (a *actor) WakeBy(deadline time.Duration) { a.deadline = min(a.deadline, deadline) }

// Uint64 implements replica.Machine.
func (a *actor) Uint64() uint64 { return a.table.Host.Uint64() }

// Post implements replica.Machine.
func (a *actor) Post(call func(), isUrgent bool) {
	if isUrgent {
		a.mailbox.Post(event{call: call})
	} else {
		a.mailbox.PostLazily(event{call: call})
	}
}

// StartTask implements replica.Machine. It runs a read of the disk outside the actor, and then calls onDone in a later batch of events. An error stops the node.
func (a *actor) StartTask(read func() error, onDone func()) {
	a.table.Tasks.Go(func() {
		if err := read(); err != nil {
			a.table.Fail(err)
		} else {
			a.Post(onDone, true)
		}
	})
}

// getState returns nil unless the region has a replica that is not empty.
func (a *actor) getState() *region.State {
	if a.replica == nil {
		return nil
	}
	return a.replica.State
}

func (a *actor) receiveRequest(to wire.Requester, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Message_QueryTransaction:
		if query := body.QueryTransaction; a.answerQuery(to, query) {
			return
		}
	case *wire.Message_MergeStep:
		a.receiveMergeStep(to.Address, body.MergeStep)
		return
	case *wire.Message_Operation:
		// A leader that must leave passes the operation to its successor, which does not lead yet.
		if body.Operation.GetGeneration() == 0 && to.RequestID == 0 && a.replica != nil {
			a.receiveOperation(to, body.Operation)
			return
		}
	}
	if query := message.GetQueryTransaction(); query != nil && query.RegionId != a.regionID {
		a.table.replyNotLeader(to, message, query.RegionId, "") // the replica that had absorbed that region is gone
	} else if a.leader == nil || !a.leader.receiveRequest(to, message) {
		var leaderAddress string
		if a.replica != nil && a.replica.LeaderPeer != nil {
			leaderAddress = a.replica.LeaderPeer.GetAddress()
		}
		a.table.replyNotLeader(to, message, a.regionID, leaderAddress)
	}
}

// answerQuery reports whether the local replica has applied anything of the transaction.
func (a *actor) answerQuery(to wire.Requester, query *wire.QueryTransaction) bool {
	var state *wire.TransactionState
	switch applied := a.getState(); {
	case applied == nil:
	case query.RegionId == a.regionID:
		state = applied.FindTransaction(query.GetId().ToKV())
	case applied.HasAbsorbed(query.RegionId):
		state = applied.FindAbsorbedTransaction(query.GetId().ToKV())
	}
	if state != nil {
		a.table.Reply(to, txn.NewQueryAnswer(query, state))
	}
	return state != nil
}

func (a *actor) observePeer(change peer.Change) {
	if a.replica != nil {
		a.replica.ObservePeer(change)
		a.isStatusChanged = true
	}
}

// ObserveRole implements replica.Machine.
func (a *actor) ObserveRole() {
	a.publishRole(a.replica.IsLeader(), a.replica.LeaderPeer)
	a.stopLeading()
	if r := a.replica; a.regionID == wire.SystemRegionID {
		role := oracle.Role{ReplicaID: r.ID}
		if r.KnowsLeader() {
			role.Term = r.Term
		}
		if r.LeaderPeer != nil {
			role.LeaderAddress = r.LeaderPeer.GetAddress()
		}
		a.table.OracleServer.SetRole(role)
	}
	a.isStatusChanged = true
	a.WakeBy(a.now)
}

// ObserveMembership implements replica.Machine.
func (a *actor) ObserveMembership() { a.isStatusChanged = true }

// Confirm implements replica.Machine.
func (a *actor) Confirm(timestamp kv.Timestamp) { a.leader.closed.Confirm(timestamp) }

// Apply implements replica.Machine.
func (a *actor) Apply(entry *raftpb.Entry) {
	a.abandonResumableSnapshot()
	state := a.replica.State
	var own proposedEntry
	isLegacy := false
	switch {
	case len(entry.Data) == 0:
	case a.leader != nil:
		own = a.leader.takeProposedEntry()
	default:
		own.proposal = &format.Proposal{}
		disk.Decode(keys.GetLogEntry(a.regionID, entry.GetIndex()), entry.Data, own.proposal)
		isLegacy = own.proposal.UpgradeLegacy()
	}
	if own.proposal != nil && own.proposal.Term != entry.GetTerm() {
		panic(fmt.Sprintf("region %d: entry %d has term %d, but was evaluated in term %d", a.regionID, entry.GetIndex(), entry.GetTerm(), own.proposal.Term))
	}
	var effects entryEffects
	for index, command := range own.proposal.GetCommands() {
		if failure := a.applyCommand(command, &effects); own.callbacks != nil && own.callbacks[index] != nil {
			own.callbacks[index](failure)
		}
		if isLegacy {
			state.ObserveLegacyPrepare(command.GetPrepare())
			state.ObserveLegacyEntry()
		}
	}
	state.Applied.Index = entry.GetIndex()
	// Applying earlier entries again would undo a sweep, or write rows that have gone to another region.
	if effects.startsSweep || len(effects.created) > 0 || effects.hasMerged {
		a.writeCheckpoint()
	}
	if effects.hasMerged {
		a.finishMerge()
	}
	if len(effects.created) > 0 {
		a.finishSplit(&effects)
	}
	if a.leader != nil {
		a.leader.closed.Confirm(own.timestamp)
	}
	a.trimGrownHistory()
	a.markActive()
}

// entryEffects is what the commands of an entry leave to do after the last.
type entryEffects struct {
	startsSweep bool
	hasMerged   bool
	split       *format.Split
	created     []*region.State
}

func (a *actor) applyCommand(command *format.Command, effects *entryEffects) *wire.Failure {
	if prepare := command.GetPrepare(); prepare != nil {
		a.table.Clock.ObserveTimestamp(prepare.Timestamp)
		a.activeUntil = a.now + activeDuration
	}
	if isBulkWrite(command) {
		a.enterBulkPool()
	}
	created, failure := a.replica.State.ApplyCommand(command)
	if failure != nil {
		return failure
	}
	switch body := command.Body.(type) {
	case *format.Command_Freeze:
		a.dataVersion.Add(1) // cancels a step of a sweep
		a.WakeBy(a.now)
	case *format.Command_Merge:
		a.absorbSource(body.Merge)
		effects.hasMerged = true
	case *format.Command_AbortMerge:
		a.isStatusChanged = true
	case *format.Command_Split:
		effects.split, effects.created = body.Split, created
	case *format.Command_SplitWithPrepares:
		effects.split, effects.created = body.SplitWithPrepares, created
	case *format.Command_Collect:
		a.observeCollect(body.Collect)
		effects.startsSweep = effects.startsSweep || body.Collect.Sweep
	}
	return nil
}
