package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/wire"
)

// If a region promoted a voter before it removed another of the same zone, that zone could hold half of its voters. The two
// therefore trade places through Raft's joint consensus, in which they count as one voter that needs both. Outside this package
// they count as two. That is safe, since a majority of all voters is a joint quorum, and brief, since every leader ends the joint
// configuration at once.

// hasQuorum reports whether the selected voters are a majority both before and after a replacement in progress.
func (r *Replica) hasQuorum(isSelected func(*member) bool) bool {
	var oldMargin, newMargin int // the selected voters less the others
	for index := range r.members {
		m, vote := &r.members[index], -1
		if isSelected(m) {
			vote = 1
		}
		if !m.IsLearner && !m.IsIncoming {
			oldMargin += vote
		}
		if !m.IsLearner && !m.IsOutgoing {
			newMargin += vote
		}
	}
	return oldMargin > 0 && newMargin > 0
}

func (r *Replica) isJoint() bool {
	return slices.ContainsFunc(r.GetRegion().GetReplicas(), (*wire.Replica).GetIsOutgoing)
}

// findReplacement returns a learner and a voter of its zone that is no target, or nil twice. The voter is the local one only if
// there is no other pair.
func (r *Replica) findReplacement(isTarget func(*member) bool) (incoming, outgoing *member) {
	if len(r.operation.VoterStoreIds) == 1 {
		return nil, nil
	}
	for index := range r.members {
		voter := &r.members[index]
		zone := r.Peers.GetZone(voter.StoreId)
		learner := r.findMemberFunc(func(m member) bool { return m.IsLearner && r.Peers.GetZone(m.StoreId) == zone })
		if !isTarget(voter) && zone != "" && learner != nil && (outgoing == nil || outgoing.peer == nil) {
			incoming, outgoing = learner, voter
		}
	}
	return incoming, outgoing
}

func (r *Replica) enterJoint(incoming, outgoing *member) {
	next := r.State.Region.CloneVT()
	added := next.FindReplica(incoming.StoreId)
	added.IsLearner, added.IsIncoming, next.FindReplica(outgoing.StoreId).IsOutgoing = false, true, true
	r.proposeDescriptor(next, func(context []byte) raftpb.ConfChangeI {
		return &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: context, Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(incoming.Id)}, {Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(outgoing.Id)},
		}}
	})
}

func (r *Replica) leaveJoint() {
	next := r.State.Region.CloneVT()
	next.Replicas = slices.DeleteFunc(next.Replicas, (*wire.Replica).GetIsOutgoing)
	for _, voter := range next.Replicas {
		voter.IsIncoming = false
	}
	r.proposeDescriptor(next, func(context []byte) raftpb.ConfChangeI { return &raftpb.ConfChangeV2{Context: context} })
}
