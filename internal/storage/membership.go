package storage

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/readset/readset/internal/wire"
)

const (
	// operationTimeout abandons an operation that has made no progress. A snapshot in flight is progress.
	operationTimeout = 10 * time.Second
	// deadLearnerTimeout replaces it while a learner's store is down. Repair waits for the operation to end.
	deadLearnerTimeout = 2 * time.Second
	// pinDuration is how long placement leaves a manually moved region alone.
	pinDuration = 10 * time.Minute
	// maxPromotionLag is how many entries a learner may be behind when it becomes a voter.
	maxPromotionLag = 256
	maxVoterCount   = 7
	// Each change of membership stalls the region's frontier for a catch-up, and a new replica has no
	// history from before its snapshot. If it led at once, every server would have to reset the region. So a
	// region with a commit within recentCommitAge keeps its leader for handoverDelay. A leader that leaves the
	// region waits before it promotes the learners.
	handoverDelay   = 500 * time.Millisecond
	recentCommitAge = 2 * time.Second
)

// operation is the membership that a region is moving to. Each step changes one replica, and a new
// voter is a learner until it has caught up, so the region never needs a replica that cannot answer.
//
// Between a promotion and the following removal, half of the voters may share a zone, so no step waits there.
type operation struct {
	*wire.Operation
	progressTime time.Duration
	// proposedGeneration is that of the descriptor proposed last.
	proposedGeneration uint64
	// readyTime is when a learner could first be promoted, or 0.
	readyTime time.Duration
}

func (n *Node) receiveOperation(to requester, request *wire.Operation) {
	r := n.replicas.byRegionID[request.GetRegionId()]
	// A leader that must leave passes the operation to its successor, which does not lead yet.
	isHandover := request.GetGeneration() == 0 && to.requestID == 0
	if !isHandover && n.findLeader(to, request.GetRegionId()) == nil || r == nil {
		return
	}
	isUnknown := func(storeID uint64) bool { return n.info.FindStore(storeID) == nil }
	switch count := len(request.VoterStoreIds); {
	case count == 0 || count > maxVoterCount || request.LeaderStoreId != 0 && !slices.Contains(request.VoterStoreIds, request.LeaderStoreId):
		n.replyFailure(to, wire.NewFailure(wire.Failure_INVALID, "an operation needs 1 to %d voters, its leader among them", maxVoterCount))
	case slices.ContainsFunc(request.VoterStoreIds, isUnknown):
		n.replyFailure(to, wire.NewFailure(wire.Failure_UNAVAILABLE, "store at %s does not know every store of the operation", n.config.Address))
	case request.Generation != 0 && request.Generation != r.getRegion().GetGeneration():
		n.replyFailure(to, wire.NewFailure(wire.Failure_WRONG_REGION, "region %d no longer has generation %d", r.regionID, request.Generation))
	default:
		r.operation = &operation{Operation: request, progressTime: n.now}
		if request.IsManual {
			r.pinnedUntil = n.now + pinDuration
		}
		r.markChanged()
		r.keepTicking()
		n.replyDone(to, 0, nil)
	}
}

// advanceOperation takes the next step, if the last has finished.
func (l *leader) advanceOperation() {
	op := l.operation
	if op == nil {
		return
	}
	timeout := operationTimeout
	if l.findMemberFunc(func(m member) bool { return m.IsLearner && !m.isLive() }) != nil {
		timeout = deadLearnerTimeout
	}
	if l.node.now-op.progressTime > timeout {
		l.endOperation()
		return
	}
	if op.proposedGeneration > l.state.Region.Generation || l.split != nil || l.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	isStaying := slices.Contains(op.VoterStoreIds, l.node.getStoreID())
	isTarget := func(m *member) bool { return slices.Contains(op.VoterStoreIds, m.StoreId) }
	if m := l.findMemberFunc(func(m member) bool { return m.IsLearner && !isTarget(&m) }); m != nil {
		l.proposeMembership(raftpb.ConfChangeRemoveNode, m.Replica)
		return
	}
	for _, storeID := range op.VoterStoreIds {
		if l.state.Region.FindReplica(storeID) == nil {
			l.proposeMembership(raftpb.ConfChangeAddLearnerNode, &wire.Replica{Id: l.state.Region.NextReplicaId, StoreId: storeID, IsLearner: true})
			return
		}
	}
	if l.findMemberFunc(func(m member) bool { return m.IsLearner }) != nil {
		l.promoteLearner(isStaying)
		return
	}
	if m := l.findRemovableVoter(isTarget); m != nil {
		l.proposeMembership(raftpb.ConfChangeRemoveNode, m.Replica)
		return
	}
	nextLeader := l.findMemberFunc(func(m member) bool { return m.StoreId == op.LeaderStoreId && m.peer != nil && m.isLive() })
	if isStaying && nextLeader == nil {
		if len(l.members) == len(op.VoterStoreIds) {
			l.endOperation()
		}
		return
	}
	if isStaying && l.mustDelayHandover(l.membershipTime) {
		return
	}
	successor := l.transferLeadership(func(m *member) bool { return m == nextLeader })
	if successor == nil && !isStaying {
		successor = l.transferLeadership(isTarget)
	}
	if successor != nil {
		handover := &wire.Operation{RegionId: l.regionID, VoterStoreIds: op.VoterStoreIds, LeaderStoreId: op.LeaderStoreId, IsManual: op.IsManual}
		l.node.send(successor.peer.Address, &wire.Message{Body: &wire.Message_Operation{Operation: handover}})
		l.endOperation()
	}
}

func (l *leader) mustDelayHandover(changeTime time.Duration) bool {
	return l.node.now < changeTime+handoverDelay && l.state.Applied.MaxCommitTimestamp > l.node.getTimestampBefore(recentCommitAge)
}

// promoteLearner promotes a learner that has caught up. Before the first voter that the region does not
// need, it waits until all remaining steps can follow at once.
func (l *leader) promoteLearner(isLeaderStaying bool) {
	var ready *wire.Replica
	op, areAllReady := l.operation, true
	l.visitFollowers(func(m *member, progress *tracker.Progress) {
		switch {
		case !m.IsLearner:
		case m.isLive() && progress.State == tracker.StateReplicate && progress.Match > 0 && progress.Match+maxPromotionLag >= l.getAppliedIndex():
			ready = &wire.Replica{Id: m.Id, StoreId: m.StoreId}
		default:
			areAllReady = false
		}
	})
	if ready == nil || !areAllReady && l.countLiveVoters() == len(op.VoterStoreIds) {
		return
	}
	op.readyTime = cmp.Or(op.readyTime, l.node.now)
	if isLeaderStaying || !l.mustDelayHandover(op.readyTime) {
		l.proposeMembership(raftpb.ConfChangeAddNode, ready)
	}
}

// findRemovableVoter returns a follower outside the target without which the live voters are still
// a quorum, or nil.
func (l *leader) findRemovableVoter(isTarget func(*member) bool) *member {
	remainingQuorumSize := (len(l.members)-1)/2 + 1
	return l.findMemberFunc(func(m member) bool {
		return m.peer != nil && !isTarget(&m) && (!m.isLive() || l.countLiveVoters()-1 >= remainingQuorumSize)
	})
}

func (l *leader) proposeMembership(changeType raftpb.ConfChangeType, changed *wire.Replica) {
	next := l.state.Region.CloneVT()
	next.Generation++
	next.NextReplicaId = max(next.NextReplicaId, changed.Id+1)
	next.Replicas = slices.DeleteFunc(next.Replicas, func(other *wire.Replica) bool { return other.Id == changed.Id })
	if changeType != raftpb.ConfChangeRemoveNode {
		next.Replicas = append(next.Replicas, changed)
	}
	context, err := next.MarshalVT()
	if err == nil {
		err = l.raft.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: new(changed.Id), Context: context})
	}
	if err == nil {
		l.operation.proposedGeneration, l.operation.progressTime = next.Generation, l.node.now
		l.markChanged()
	}
}

func (l *leader) endOperation() {
	l.operation, l.node.reporter.isChanged = nil, true
}
