package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/peer"
)

// A replica has no election timer while its leader's store is alive: the heartbeats between stores
// stand in for those of all their regions. It campaigns when that store goes silent or restarts, or
// when Raft reports that the leader is gone.
const (
	// campaignInterval is the mean time between campaigns, and the head start of the preferred voter.
	campaignInterval = 120 * time.Millisecond
	// maxCampaignDoublings bounds the backoff after votes that did not finish, as on slow disks.
	maxCampaignDoublings = 4
	// voteResendInterval is how often a candidate repeats its requests during that backoff, in case they or their answers were lost.
	voteResendInterval = 500 * time.Millisecond
)

type election struct {
	campaignTime time.Duration
	resendTime   time.Duration // of the requests of the last campaign
	doublings    int
	// resignedID is that of the last leader if it has resigned. It may be blocked, and then neither campaigns nor votes.
	resignedID uint64
}

// scheduleCampaign starts the timer of a replica that has no leader. One of the live voters, chosen
// by region id, goes first, which avoids split votes and spreads a failed store's leaderships.
func (r *Replica) scheduleCampaign() {
	r.PostponeCampaign()
	candidates := slices.DeleteFunc(slices.Clone(r.members), func(m member) bool {
		return m.IsLearner || m.Id == r.election.resignedID || m.peer != nil && (m.peer.IsSuspect() || m.peer.IsShedding())
	})
	// A replica that has just granted a vote, or stepped down for one, waits for its result.
	isVoting := r.raft.BasicStatus().GetVote() != raft.None && r.Term != r.Log.State.Term
	if len(candidates) > 0 && candidates[r.RegionID%uint64(len(candidates))].peer == nil && !isVoting && !r.Peers.IsShedding() {
		r.CampaignSoon()
	}
}

// CampaignSoon starts an election as soon as Machine.AdmitElection allows, unless the replica knows a leader by then.
func (r *Replica) CampaignSoon() {
	r.election.campaignTime = r.Machine.Now()
	r.Machine.WakeBy(r.election.campaignTime)
}

// PostponeCampaign gives another replica the time to win an election.
func (r *Replica) PostponeCampaign() {
	interval := campaignInterval << r.election.doublings
	if r.Peers.IsShedding() {
		interval *= 4
	}
	r.election.campaignTime = r.Machine.Now() + interval*3/4 + time.Duration(r.Machine.Uint64()%uint64(interval/2))
	r.Machine.WakeBy(r.election.campaignTime)
}

// Campaign starts an election.
func (r *Replica) Campaign() {
	if r.role == raft.StateCandidate {
		r.election.doublings = min(r.election.doublings+1, maxCampaignDoublings)
	}
	if !r.IsMember(r.ID) { // it may have led, and cannot end that by a real campaign
		Resign(r.Peers, r.State.Region, r.ID, r.Term)
	}
	_ = r.raft.Campaign() // cannot fail: Raft ignores a campaign that it may not start
	r.observeRaft()
	r.PostponeCampaign()
	r.scheduleVoteResend()
}

func (r *Replica) scheduleVoteResend() {
	r.election.resendTime = r.Machine.Now() + voteResendInterval
	r.Machine.WakeBy(r.election.resendTime)
}

// resendVoteRequests starts no term, so it disturbs no vote that waits for a slow disk. A voter repeats its answer.
func (r *Replica) resendVoteRequests() {
	if r.role == raft.StateFollower || !r.HasLiveQuorum() {
		return
	}
	if r.Machine.Now() < r.election.resendTime {
		r.Machine.WakeBy(r.election.resendTime)
		return
	}
	r.scheduleVoteResend()
	messageType, term, own := raftpb.MsgVote, r.Term, r.getLogPosition()
	if r.role == raft.StatePreCandidate {
		messageType, term = raftpb.MsgPreVote, r.Term+1
	}
	for _, m := range r.members {
		if m.peer != nil && !m.IsLearner && m.isLive() && m.rejectedTerm != term {
			r.send(&raftpb.Message{Type: &messageType, To: &m.Id, Term: &term, LogTerm: &own.term, Index: &own.index})
		}
	}
}

// observeRejectedVote ends the wait for a vote that is split among the live voters. Raft still expects the answers of
// the others, and the backoff, which is for votes in progress, may last seconds.
func (r *Replica) observeRejectedVote(message *wire.RaftMessage) {
	voter := r.findMemberByID(message.From)
	if voter == nil || message.Term != r.Term || r.role != raft.StateCandidate {
		return
	}
	voter.rejectedTerm = r.Term
	if !r.hasQuorum(func(m *member) bool { return m.isLive() && m.Id != r.election.resignedID && m.rejectedTerm != r.Term }) {
		r.scheduleCampaign()
	}
}

// Resign makes the members of a region that follow a replica stop doing so, although its store is alive. The message is a
// pre-vote with an empty log, which cannot win.
func Resign(peers *peer.Table, descriptor *wire.Region, replicaID, term uint64) {
	for _, other := range descriptor.Replicas {
		if other.StoreId != peers.GetStoreID() {
			message := &wire.RaftMessage{RegionId: descriptor.Id, Type: int32(raftpb.MsgPreVote), From: replicaID, To: other.Id, Term: term + 1}
			peers.QueueRaftMessage(peers.GetPeer(other.StoreId), message)
		}
	}
}

func (r *Replica) forgetLeader() {
	_ = r.raft.ForgetLeader() // cannot fail
	r.observeRaft()
}

// ObservePeer starts an election if the leader's store has lost its leaderships, and contacts a follower that has come back.
func (r *Replica) ObservePeer(change peer.Change) {
	switch {
	case r.IsLeader():
		r.forgetResponses(func(m *member) bool { return m.peer == change.Peer })
	case r.LeaderPeer == change.Peer && change.HasLostLeaderships:
		r.forgetLeader()
	case !r.KnowsLeader():
		r.Machine.WakeBy(r.election.campaignTime)
	}
}

// admitPreVote keeps a replica that lost contact from deposing a leader that this one still hears.
func (r *Replica) admitPreVote(message *wire.RaftMessage) bool {
	switch {
	case r.IsLeader():
		r.sendHeartbeats()
		// A member with a later term deposes this leader in its answer. One that joined in a later term gets no heartbeat,
		// and may be the only other replica that is left.
		return message.Term > r.Term+1 && !r.IsMember(message.From)
	case message.From == r.leaderID && message.Index == 0: // from Resign
		r.election.resignedID = message.From
		r.forgetLeader()
	case message.From == r.leaderID:
		r.forgetLeader()
		r.PostponeCampaign()
	}
	return r.LeaderPeer == nil || r.LeaderPeer.IsSuspect()
}

// Tick does what is due, and asks to be woken for the rest.
func (r *Replica) Tick() {
	now := r.Machine.Now()
	if r.IsLeader() {
		// A leader cannot apply an entry before its own disk has it, so one with a slow disk leaves. A replica can also
		// win an election, and then apply its own removal. Raft drops its proposals from then on, and followers start no
		// election while its store is alive.
		if r.Peers.IsShedding() || !r.IsMember(r.ID) {
			r.shedLeadership()
		}
		r.settleRemoval()
		r.tickFollowers()
		return
	}
	if r.LeaderPeer != nil && !r.LeaderPeer.IsLive() {
		r.forgetLeader()
	}
	switch {
	case r.KnowsLeader() || r.State == nil:
	case now < r.election.campaignTime:
		r.Machine.WakeBy(r.election.campaignTime)
		r.resendVoteRequests()
	case !r.Peers.IsDiskVerified():
		r.Machine.WakeBy(now + peer.TickInterval)
	case r.HasLiveQuorum() && r.Machine.AdmitElection():
		r.Campaign()
	}
}

// shedLeadership polls for a successor. It sets no timer while it waits for Machine.AdmitElection.
func (r *Replica) shedLeadership() {
	if r.raft.BasicStatus().LeadTransferee == raft.None && r.CanHandOver() {
		if !r.Machine.AdmitElection() {
			return
		}
		r.transferLeadership(func(*member) bool { return true })
	}
	r.Machine.WakeBy(r.Machine.Now() + peer.TickInterval)
}

// CanHandOver reports whether the replica leads, and another could take its place.
func (r *Replica) CanHandOver() bool {
	return r.IsLeader() && r.findSuccessor(func(*member) bool { return true }) != nil
}

// findSuccessor returns an eligible voter that is healthy and up to date, or nil.
func (r *Replica) findSuccessor(isEligible func(*member) bool) *member {
	var candidates []*member
	r.visitFollowers(func(m *member, progress *tracker.Progress) {
		if !m.IsLearner && !m.peer.IsSuspect() && progress.State == tracker.StateReplicate && isEligible(m) {
			candidates = append(candidates, m)
		}
	})
	// A leader with a slow disk applies a removal long after the removed voter has, which then ignores the transfer.
	if logged := r.findUnappliedDescriptor(); logged != nil {
		if staying := slices.DeleteFunc(slices.Clone(candidates), func(m *member) bool { return !logged.HasVoter(m.StoreId) }); len(staying) > 0 {
			candidates = staying
		}
	}
	healthy := slices.DeleteFunc(slices.Clone(candidates), func(m *member) bool { return m.peer.IsShedding() })
	if len(healthy) == 0 && r.Peers.IsShedding() && !r.Peers.IsRecovering() { // between two recovering stores, the leadership would circle
		healthy = slices.DeleteFunc(slices.Clone(candidates), func(m *member) bool { return !m.peer.IsRecovering() })
	}
	// A leader that has been removed can commit nothing, so a successor that is shedding is better than none.
	if len(healthy) > 0 || r.IsMember(r.ID) {
		candidates = healthy
	}
	// The leader accepts no proposal until its successor has the whole log.
	if caughtUp := slices.DeleteFunc(slices.Clone(candidates), func(m *member) bool { return !m.lag.isCaughtUp }); len(caughtUp) > 0 {
		candidates = caughtUp
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[r.RegionID%uint64(len(candidates))]
}

// transferLeadership starts handing the region to the result of findSuccessor, and returns that.
func (r *Replica) transferLeadership(isEligible func(*member) bool) *member {
	target := r.findSuccessor(isEligible)
	if target != nil && r.raft.BasicStatus().LeadTransferee == raft.None {
		r.raft.TransferLeader(target.Id)
		r.armCheck(0)
	}
	return target
}
