package replica

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
)

// A replica on a copy of a store may lack entries that it acknowledged, although every peer has verified the copy: one that
// crashed forgets what it heard last. Until such a replica has caught up with a leader, it therefore helps to elect only a
// candidate whose log is as recent as that of every voter. That includes a replaced or decommissioned voter, which may be
// the only other one that has those entries.
//
// A replica that has missed a change of membership may list voters that no longer exist. A candidate with a later descriptor
// therefore reports when it has made that check itself, which is then as good as the replica's own with that descriptor.

// logPosition identifies the last entry of a log.
type logPosition struct {
	term, index uint64
}

func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

func (r *Replica) getLogPosition() logPosition {
	term, err := r.Log.Term(r.Log.GetLastIndex())
	disk.Check(err)
	return logPosition{term, r.Log.GetLastIndex()}
}

// admitDuringRecovery reports whether Raft may have a message.
func (r *Replica) admitDuringRecovery(message *wire.RaftMessage) bool {
	if !r.isVerifiedByVoters() {
		return false
	}
	messageType, position := raftpb.MessageType(message.Type), logPosition{message.LogTerm, message.Index}
	if m := r.findMemberByID(message.From); m != nil && (messageType == raftpb.MsgPreVote && message.Index > 0 || messageType == raftpb.MsgPreVoteResp) { // Resign sends index 0
		m.logPosition = &position
	}
	switch messageType {
	case raftpb.MsgPreVoteResp:
		return message.Reject || r.coversEveryVoter(r.getLogPosition())
	case raftpb.MsgPreVote, raftpb.MsgVote:
		isAdmitted := message.Commit > r.State.Region.Generation || r.coversEveryVoter(position) // see getCoveredGeneration
		if !isAdmitted && messageType == raftpb.MsgPreVote {                                     // a candidate that is recovering too needs the position in the answer
			r.send(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), To: &message.From, Term: new(r.Term), Reject: new(true)})
			r.requestLogPositions()
		}
		return isAdmitted
	default:
		return true
	}
}

// getCoveredGeneration returns the generation of the descriptor if the local log is as recent as that of each of its voters, and
// otherwise 0.
func (r *Replica) getCoveredGeneration() uint64 {
	if r.isRecovering && r.isVerifiedByVoters() && r.coversEveryVoter(r.getLogPosition()) {
		return r.State.Region.Generation
	}
	return 0
}

// requestLogPositions sends a pre-vote to each voter whose position is unknown. A replica that has not applied its own promotion
// never campaigns, but its vote may be needed. Raft ignores the grants unless it is a pre-candidate.
func (r *Replica) requestLogPositions() {
	own := r.getLogPosition()
	for _, m := range r.members {
		if m.peer != nil && !m.IsLearner && m.logPosition == nil {
			r.send(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), To: &m.Id, Term: new(r.Term + 1), LogTerm: &own.term, Index: &own.index})
		}
	}
}

// isVerifiedByVoters reports whether every quorum has another voter whose store has verified the copy. Otherwise the
// replica could follow a leader that such a quorum has deposed.
func (r *Replica) isVerifiedByVoters() bool {
	return r.countVoters(func(m *member) bool { return m.peer != nil && !r.Peers.HasVerifiedCopy(m.peer) }) == 0 ||
		r.hasQuorum(func(m *member) bool { return m.peer != nil && r.Peers.HasVerifiedCopy(m.peer) })
}

func (r *Replica) coversEveryVoter(position logPosition) bool {
	return r.countVoters(func(m *member) bool {
		return m.peer != nil && !r.Peers.IsDiscardedCopy(m.peer) && (m.logPosition == nil || position.isBefore(*m.logPosition))
	}) == 0
}

func (r *Replica) setRecovering(isRecovering bool) {
	if isRecovering == r.isRecovering {
		return
	}
	if r.isRecovering = isRecovering; isRecovering {
		r.Peers.RecoveringReplicaCount.Add(1)
	} else {
		r.Peers.RecoveringReplicaCount.Add(-1)
	}
}
