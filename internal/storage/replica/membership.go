package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/peer"
)

const (
	// operationTimeout abandons an operation that has made no progress. A snapshot in flight is progress, and so is a
	// learner that catches up.
	operationTimeout = 10 * time.Second
	// deadLearnerTimeout replaces it while a learner's store is down. Repair waits for the operation to end.
	deadLearnerTimeout = 2 * time.Second
	// maxPromotionLag is how many entries a learner may be behind when it becomes a voter.
	maxPromotionLag = 256
)

// operation is the membership that a region is moving to. Each step changes one replica, and a new
// voter is a learner until it has caught up, so the region never needs a replica that cannot answer.
//
// Between a promotion and the following removal, the region needs more voters than usual, so no step waits there.
type operation struct {
	*wire.Operation
	progressTime time.Duration
	// matchIndexSum is that of the learners that were not ready at the last step.
	matchIndexSum uint64
}

// SetOperation gives the replica a target, which it pursues once it leads.
func (r *Replica) SetOperation(target *wire.Operation) {
	r.operation = &operation{Operation: target, progressTime: r.Machine.Now()}
}

// HasOperation reports whether the replica has a target that it has neither reached nor given up, or a joint
// configuration to leave.
func (r *Replica) HasOperation() bool { return r.operation != nil || r.isJoint() }

// ExtendOperation says that a snapshot is making progress.
func (r *Replica) ExtendOperation() {
	if r.operation != nil {
		r.operation.progressTime = r.Machine.Now()
	}
}

// AdvanceOperation takes the next step of a leader, if the last has finished. If it hands over the leadership, it
// returns the successor and the operation that this one has to finish.
func (r *Replica) AdvanceOperation() (successor *peer.Peer, remainder *wire.Operation) {
	op, timeout, storeID := r.operation, operationTimeout, r.Peers.GetStoreID()
	// The generation does not tell whether a proposal has ended. A merge or its abort also raises it, after which the proposal
	// fails, and Raft replaces a proposal by an empty entry while an earlier change is not applied.
	isProposing := r.following.membershipIndex > r.GetAppliedIndex()
	if r.isJoint() { // also if an earlier leader began it
		if r.Machine.WakeBy(r.Machine.Now() + peer.TickInterval); !isProposing {
			r.leaveJoint()
		}
		return nil, nil
	}
	if op == nil {
		return nil, nil
	}
	if r.findMemberFunc(func(m member) bool { return m.IsLearner && !m.isLive() }) != nil {
		timeout = deadLearnerTimeout
	}
	// A draining store may stop at any time, and its drain has checked only the present voters.
	isNewDrainingVoter := func(targetID uint64) bool { return !r.State.Region.HasVoter(targetID) && r.Peers.IsDraining(targetID) }
	if r.Machine.Now()-op.progressTime > timeout || slices.ContainsFunc(op.VoterStoreIds, isNewDrainingVoter) {
		r.operation = nil
		return nil, nil
	}
	r.Machine.WakeBy(r.Machine.Now() + peer.TickInterval)
	isTarget := func(m *member) bool { return slices.Contains(op.VoterStoreIds, m.StoreId) }
	nextLeader := r.findMemberFunc(func(m member) bool { return m.StoreId == op.LeaderStoreId && m.peer != nil && m.isLive() })
	isNextLeader := func(m *member) bool { return m == nextLeader }
	transfersFirst := op.IsLeaderFirst && r.findSuccessor(isNextLeader) != nil
	if isProposing || r.raft.BasicStatus().LeadTransferee != raft.None || !transfersFirst && r.changeMembers(isTarget) {
		return nil, nil
	}
	isStaying := slices.Contains(op.VoterStoreIds, storeID)
	if isStaying && nextLeader == nil {
		if len(r.members) == len(op.VoterStoreIds) {
			r.operation = nil
		}
		return nil, nil
	}
	target := r.transferLeadership(isNextLeader)
	if target == nil && !isStaying {
		hasTargetVoter := r.countVoters(isTarget) > 0
		target = r.transferLeadership(func(m *member) bool { return isTarget(m) || !hasTargetVoter })
	}
	if target == nil {
		return nil, nil
	}
	r.operation = nil
	return target.peer, &wire.Operation{RegionId: r.RegionID, VoterStoreIds: op.VoterStoreIds, LeaderStoreId: op.LeaderStoreId, IsManual: op.IsManual, IsLeaderOnly: op.IsLeaderOnly}
}

// changeMembers reports false if no change is left that this leader could make.
func (r *Replica) changeMembers(isTarget func(*member) bool) bool {
	if m := r.findMemberFunc(func(m member) bool { return m.IsLearner && !isTarget(&m) }); m != nil {
		r.proposeMembership(raftpb.ConfChangeRemoveNode, m.Replica)
		return true
	}
	for _, storeID := range r.operation.VoterStoreIds {
		if r.State.Region.FindReplica(storeID) == nil {
			r.proposeMembership(raftpb.ConfChangeAddLearnerNode, &wire.Replica{Id: r.State.Region.NextReplicaId, StoreId: storeID, IsLearner: true})
			return true
		}
	}
	if r.findMemberFunc(func(m member) bool { return m.IsLearner }) != nil {
		return r.promoteLearner(isTarget)
	}
	// Without the removed voter, the live ones must still be a quorum.
	remainingQuorumSize := (len(r.members)-1)/2 + 1
	removable := r.findMemberFunc(func(m member) bool {
		return m.peer != nil && !isTarget(&m) && (!m.isLive() || r.CountLiveVoters()-1 >= remainingQuorumSize)
	})
	if removable != nil {
		r.proposeMembership(raftpb.ConfChangeRemoveNode, removable.Replica)
	}
	return removable != nil
}

// promoteLearner promotes a learner that has caught up. Before the first voter that the region does not
// need, it waits until all remaining steps can follow at once. It reports false if a learner is to replace this leader, which must
// hand over first.
func (r *Replica) promoteLearner(isTarget func(*member) bool) bool {
	var ready *wire.Replica
	var matchIndexSum uint64
	areAllReady := true
	r.visitFollowers(func(m *member, progress *tracker.Progress) {
		switch {
		case !m.IsLearner:
		case m.isLive() && progress.State == tracker.StateReplicate && progress.Match > 0 && progress.Match+maxPromotionLag >= r.GetAppliedIndex():
			ready = &wire.Replica{Id: m.Id, StoreId: m.StoreId}
		default:
			areAllReady = false
			matchIndexSum += progress.Match
		}
	})
	if matchIndexSum > r.operation.matchIndexSum {
		r.ExtendOperation()
	}
	r.operation.matchIndexSum = matchIndexSum
	hasAllVoters := r.countVoters(func(*member) bool { return true }) == len(r.operation.VoterStoreIds)
	if ready == nil || hasAllVoters && !areAllReady {
		return true
	}
	switch incoming, outgoing := r.findReplacement(isTarget); {
	case !hasAllVoters || incoming == nil:
		r.proposeMembership(raftpb.ConfChangeAddNode, ready)
	case outgoing.peer == nil:
		return false
	default:
		r.enterJoint(incoming, outgoing)
	}
	return true
}

func (r *Replica) proposeMembership(changeType raftpb.ConfChangeType, changed *wire.Replica) {
	next := r.State.Region.CloneVT()
	next.NextReplicaId = max(next.NextReplicaId, changed.Id+1)
	next.Replicas = slices.DeleteFunc(next.Replicas, func(other *wire.Replica) bool { return other.Id == changed.Id })
	if changeType != raftpb.ConfChangeRemoveNode {
		next.Replicas = append(next.Replicas, changed)
	}
	r.proposeDescriptor(next, func(context []byte) raftpb.ConfChangeI {
		return &raftpb.ConfChange{Type: &changeType, NodeId: new(changed.Id), Context: context}
	})
}

// proposeDescriptor proposes a change whose context is next, a changed copy of the applied descriptor.
func (r *Replica) proposeDescriptor(next *wire.Region, newChange func(context []byte) raftpb.ConfChangeI) {
	next.Generation++
	context, err := format.NewRegion(next).MarshalVT()
	if err == nil && r.raft.ProposeConfChange(newChange(context)) == nil {
		r.following.membershipIndex, r.following.hasUrgentProposal = unloggedIndex, true
		r.ExtendOperation()
	}
}

func decodeConfChange(entry *raftpb.Entry) *raftpb.ConfChangeV2 {
	if single := (&raftpb.ConfChange{}); entry.GetType() == raftpb.EntryConfChange {
		disk.Check(proto.Unmarshal(entry.Data, single))
		return single.AsV2()
	}
	joint := &raftpb.ConfChangeV2{}
	disk.Check(proto.Unmarshal(entry.Data, joint))
	return joint
}

// decodeMembership returns a configuration change, and the next descriptor, which is its context.
func (r *Replica) decodeMembership(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *wire.Region) {
	change, next := decodeConfChange(entry), &format.Region{}
	disk.Decode(keys.GetLogEntry(r.RegionID, entry.GetIndex()), change.Context, next)
	return change, next.ToWire()
}

// findUnappliedDescriptor returns the result of the last configuration change that the log has but has not applied, or nil.
func (r *Replica) findUnappliedDescriptor() *wire.Region {
	entries, err := r.Log.Entries(r.GetAppliedIndex()+1, r.Log.GetLastIndex()+1, math.MaxUint64)
	disk.Check(err)
	for _, entry := range slices.Backward(entries) {
		if entry.GetType() != raftpb.EntryNormal {
			_, next := r.decodeMembership(entry)
			return next
		}
	}
	return nil
}

func (r *Replica) applyMembership(entry *raftpb.Entry) {
	change, next := r.decodeMembership(entry)
	if r.State.Applied.Index = entry.GetIndex(); r.State.ApplyMembership(next) {
		if len(next.Replicas) < len(r.members) {
			r.following.unsettledIndex = r.Log.GetLastIndex()
		}
		r.UpdateMembers()
		r.raft.ApplyConfChange(change)
		if r.observeRaft(); r.following.confirmingTimestamp != 0 { // Raft counts acknowledgements only when one arrives
			r.RequestConfirmation(r.following.confirmingTimestamp)
		}
		r.Machine.ObserveMembership()
		r.Machine.WakeBy(r.Machine.Now())
	}
}

// IsRemovalSettled reports whether a leader has committed an entry that it appended after it had applied the last removal. That
// entry carried the removal's commit index to the disks of a quorum, and every later leader has it. Until then, an election may
// need the vote of the removed replica.
func (r *Replica) IsRemovalSettled() bool { return r.GetAppliedIndex() > r.following.unsettledIndex }

// settleRemoval appends that entry, unless there is one.
func (r *Replica) settleRemoval() {
	if r.Log.GetLastIndex() == r.following.unsettledIndex && !r.Propose(nil, true) {
		r.Machine.WakeBy(r.Machine.Now() + peer.TickInterval)
	}
}
