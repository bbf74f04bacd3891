package actor

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/storage/wal"
)

// In a merge, a region (the target) absorbs its right neighbor (the source), which is on the same stores:
//
//  1. The source's leader waits for its transactions to end, and logs a freeze.
//  2. Every replica of the source makes the freeze durable, and acknowledges it.
//  3. The target logs the merge, and each of its replicas absorbs the local source (absorption.go).
//
// Only the target's log decides an attempt, and the source thaws only once it has learned of an abort there.
// internal/testing/model/merge checks the rules, and journal/merges.md has the reasons.
const (
	// freezeTimeout is how long a frozen source waits for its replicas before it asks for an abort.
	freezeTimeout = 500 * time.Millisecond
	// mergeResendInterval is the period at which a frozen source repeats its messages.
	mergeResendInterval = 100 * time.Millisecond
)

// pendingMerge is the state of the source's leader.
type pendingMerge struct {
	freeze                *format.Freeze
	isProposed, isThawing bool
	deadline              time.Duration // of the wait for transactions, and then of the wait for acknowledgements
	frozenStoreIDs        []uint64
	sendTime              time.Duration // of the next wire.MergeStep
}

// freezeAck is a replica's progress in acknowledging a freeze.
type freezeAck struct {
	freeze    *format.Freeze // whose sync has begun, or nil
	isDurable bool
	sendTime  time.Duration
}

func (t *Table) hasMerges() bool {
	return t.GetClusterInfo().GetClusterVersion() >= clusterversion.Merges
}

// getGeneration returns actor.generation, or 0 if the store has never had the region.
func (t *Table) getGeneration(regionID uint64) uint64 {
	if a := t.findActor(regionID); a != nil {
		return a.generation.Load()
	}
	return 0
}

func (a *actor) publishGeneration() {
	var generation uint64
	if state := a.getState(); state != nil {
		generation = state.Region.Generation
	}
	a.generation.Store(generation)
}

func (l *leader) startMerge(request *wire.Operation) *wire.Failure {
	failure := l.checkMerge(request)
	if failure == nil {
		attempt := &format.MergeAttempt{TargetId: request.MergeTarget.Id, TargetGeneration: request.MergeTarget.Generation, SourceId: l.regionID}
		l.beginMerge(&format.Freeze{Attempt: attempt, SourceGeneration: request.Generation, IsManual: request.IsManual}, splitDrainTimeout)
	}
	return failure
}

func (l *leader) beginMerge(freeze *format.Freeze, timeout time.Duration) {
	l.merge, l.isStatusChanged = &pendingMerge{freeze: freeze, deadline: l.now + timeout}, true
	l.transactions.BeginSplit(kv.Span{Start: l.state.Region.Start, End: l.state.Region.Start}) // no key stays
}

// checkMerge compares the region with the local replica of the target, and so needs to trust nothing in the request.
func (l *leader) checkMerge(request *wire.Operation) *wire.Failure {
	t, source := l.table, l.state.Region
	var target *wire.Region
	if a := t.findActor(request.MergeTarget.Id); a != nil && a.status.Load() != nil {
		target = a.status.Load().Report.GetRegion()
	}
	isMismatched := func(replica *wire.Replica) bool {
		other := target.FindReplica(replica.StoreId)
		return other == nil || replica.IsLearner || replica.IsOutgoing || other.IsLearner || other.IsOutgoing
	}
	switch {
	case !t.hasMerges():
		return wire.NewFailure(wire.Failure_UNAVAILABLE, "a merge needs cluster version %d", clusterversion.Merges)
	case request.Generation != source.Generation || target == nil || target.Generation != request.MergeTarget.Generation:
		return wire.NewFailure(wire.Failure_WRONG_REGION, "region %d or region %d has another generation", l.regionID, request.MergeTarget.Id)
	case l.system != nil || target.Id == wire.SystemRegionID || !bytes.Equal(target.End, source.Start):
		return wire.NewFailure(wire.Failure_INVALID, "region %d is not the left neighbor of region %d", target.Id, l.regionID)
	case l.hasLegacyRequests():
		return wire.NewFailure(wire.Failure_INVALID, "region %d has request records of format version 1; merge it once they are older than --request-retention", l.regionID)
	case len(source.Replicas) != len(target.Replicas) || slices.ContainsFunc(source.Replicas, isMismatched):
		return wire.NewFailure(wire.Failure_CONFLICT, "regions %d and %d do not have the same voters", target.Id, l.regionID)
	case l.isResizing() || l.replica.HasOperation() || len(l.replica.ListLaggingVoters()) > 0:
		return wire.NewFailure(wire.Failure_CONFLICT, "region %d is splitting, merging or moving, or has a voter that lags", l.regionID)
	}
	return nil
}

// hasLegacyRequests requires that the oracle and the local clock agree on the expiry, since either may be ahead.
func (l *leader) hasLegacyRequests() bool {
	t, legacyMillis := l.table, l.state.Applied.MaxLegacyRequestMillis
	return legacyMillis != 0 && legacyMillis >= t.computeRequestLimit(min(uint64(max(0, t.Host.WallClock().UnixMilli())), t.Clock.GetTimestamp()/1000))
}

// resumeMerge continues the attempt of an earlier term.
func (l *leader) resumeMerge() {
	l.registerAbsorbedIDs() // its watermark now stands for them
	if l.state.Freeze != nil {
		l.beginMerge(l.state.Freeze, freezeTimeout)
		l.holdReads(l.state.Applied.MaxCommitTimestamp)
	}
}

func (l *leader) holdReads(lowerBound kv.Timestamp) {
	l.merge.isProposed, l.leaving = true, &leavingKeys{span: l.state.Region.GetSpan(), lowerBound: lowerBound, reason: wire.FrontierHold_MERGE}
}

func (l *leader) advanceMerge() {
	switch merge := l.merge; {
	case l.state.Freeze != nil:
		l.requestDecision()
	case merge.isProposed:
	case !l.transactions.HasLeavingLocks():
		l.holdReads(l.table.Clock.GetTimestamp())
		l.Propose(&format.Command{Body: &format.Command_Freeze{Freeze: merge.freeze}}, true, func(failure *wire.Failure) {
			merge.deadline = l.now + freezeTimeout
			if failure != nil {
				l.endMerge()
			}
		})
	case l.now < merge.deadline:
		l.proposalTime = 0 // the resolves that it waits for are urgent now
		l.WakeBy(merge.deadline)
	default:
		l.endMerge()
	}
}

func (l *leader) endMerge() {
	l.merge = nil
	l.releaseLeavingKeys()
}

// requestDecision asks the stores of the target to commit or to abort. Later it asks all stores, since the target may have aborted
// and moved.
func (l *leader) requestDecision() {
	merge, descriptor := l.merge, l.state.Region
	step := &wire.MergeStep{Kind: wire.MergeStep_COMMIT, Attempt: merge.freeze.Attempt.ToWire()}
	switch {
	case l.now < merge.sendTime:
		l.WakeBy(merge.sendTime)
		return
	case len(merge.frozenStoreIDs) == len(descriptor.Replicas):
	case l.now >= merge.deadline || l.replica.CountLiveVoters() < len(descriptor.Replicas) || l.table.getGeneration(step.Attempt.TargetId) > step.Attempt.TargetGeneration:
		step.Kind = wire.MergeStep_ABORT
	default:
		l.WakeBy(min(merge.deadline, l.now+mergeResendInterval))
		return
	}
	merge.sendTime = l.now + mergeResendInterval
	l.WakeBy(merge.sendTime)
	for _, store := range l.table.GetClusterInfo().Stores {
		if descriptor.HasVoter(store.Id) || l.now > merge.deadline+freezeTimeout && store.State != wire.StoreRecord_REPLACED {
			l.table.Send(store.Address, &wire.Message{Body: &wire.Message_MergeStep{MergeStep: step}})
		}
	}
}

// acknowledgeFreeze also waits for the local target to reach the generation of the attempt. So a replica of the target never
// lags by more than one merge, and has the source's neighboring keys whenever it does.
func (a *actor) acknowledgeFreeze() {
	state, ack := a.getState(), &a.freezeAck
	if state == nil || state.Freeze == nil {
		return
	}
	attempt := state.Freeze.Attempt
	a.WakeBy(a.now + mergeResendInterval)
	switch targetGeneration := a.table.getGeneration(attempt.TargetId); {
	case ack.freeze != state.Freeze && targetGeneration == attempt.TargetGeneration:
		a.syncFreeze(state.Freeze)
	case ack.freeze != state.Freeze && targetGeneration < attempt.TargetGeneration:
		a.WakeBy(a.now + peer.TickInterval)
	case ack.freeze != state.Freeze || !ack.isDurable:
	case a.leader != nil:
		a.receiveFreezeAck(a.table.Peers.GetStoreID(), attempt)
	case a.replica.LeaderPeer != nil && a.now >= ack.sendTime:
		ack.sendTime = a.now + mergeResendInterval
		a.table.Peers.QueueFrozenAttempt(a.replica.LeaderPeer, attempt.ToWire())
	}
}

// syncFreeze syncs the engine, and then the write-ahead log, by whose count of syncs the peers detect a disk from before the freeze.
func (a *actor) syncFreeze(freeze *format.Freeze) {
	r := a.replica
	a.freezeAck = freezeAck{freeze: freeze}
	a.writeCheckpoint()
	onDurable := func() {
		if a.freezeAck.freeze == freeze {
			a.freezeAck.isDurable = true
			a.durableAttempt.Store(freeze.Attempt)
			a.WakeBy(a.now)
		}
	}
	a.StartTask(a.disk.Flush().Sync, func() {
		if a.replica == r {
			a.table.WAL.Append(r.Log.RecordCommit(), wal.WaiterFunc(func() { a.Post(onDurable, true) }))
		}
	})
}

func (a *actor) receiveFreezeAck(storeID uint64, attempt *format.MergeAttempt) {
	l := a.leader
	if l != nil && l.state.IsFrozenFor(attempt) && l.state.Region.HasVoter(storeID) && !slices.Contains(l.merge.frozenStoreIDs, storeID) {
		l.merge.frozenStoreIDs = append(l.merge.frozenStoreIDs, storeID)
	}
}

// receiveMergeStep takes a step for the region, or for a region that it has absorbed. Any replica may report an abort.
func (a *actor) receiveMergeStep(from string, step *wire.MergeStep) {
	state, l, attempt := a.getState(), a.leader, format.NewMergeAttempt(step.Attempt)
	switch {
	case state == nil:
	case step.Kind == wire.MergeStep_THAW:
		if l != nil && state.IsFrozenFor(attempt) && !l.merge.isThawing {
			l.proposeThaw(attempt)
		}
	case state.IsAttemptAborted(attempt):
		a.table.Send(from, &wire.Message{Body: &wire.Message_MergeStep{MergeStep: &wire.MergeStep{Kind: wire.MergeStep_THAW, Attempt: step.Attempt}}})
	case l != nil && !l.isDecidingMerge && state.Freeze == nil && attempt.TargetId == a.regionID && attempt.TargetGeneration == state.Region.Generation:
		l.proposeDecision(from, step)
	}
}

func (l *leader) proposeThaw(attempt *format.MergeAttempt) {
	l.merge.isThawing = true
	l.Propose(&format.Command{Body: &format.Command_Thaw{Thaw: attempt}}, true, func(*wire.Failure) {
		l.table.Metrics.AbortedMergeCount.Inc()
		l.table.Logger.Info("region merge aborted", "region", l.regionID, "target_region", attempt.TargetId, "frozen_replica_count", len(l.merge.frozenStoreIDs))
		l.endMerge()
	})
}

func (l *leader) proposeDecision(from string, step *wire.MergeStep) {
	attempt := format.NewMergeAttempt(step.Attempt)
	command := &format.Command{Body: &format.Command_AbortMerge{AbortMerge: attempt}}
	// No replica could apply the merge of a malformed step. An abort is always safe.
	if source := l.table.findActor(attempt.SourceId); step.Kind == wire.MergeStep_COMMIT && source != nil && proto.Equal(source.durableAttempt.Load(), attempt) {
		command.Body = &format.Command_Merge{Merge: &format.Merge{Attempt: attempt, MaxJoinedBucketBytes: l.table.Tuning.MaxBucketBytes / 2}}
	}
	l.isDecidingMerge = true
	l.Propose(command, true, func(*wire.Failure) {
		l.isDecidingMerge = false
		l.postIfLeading(func() { l.receiveMergeStep(from, step) }) // which reports an abort
	})
}
