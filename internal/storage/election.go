package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/readset/readset/internal/wire"
)

// A replica has no election timer while its leader's store is alive: the heartbeats between stores
// stand in for those of all their regions. It campaigns when that store goes silent or restarts, or
// when Raft reports that the leader is gone.

const (
	// campaignInterval is the mean time between campaigns, and the head start of the preferred voter.
	campaignInterval = 120 * time.Millisecond
	// maxCampaignDoublings bounds the backoff after votes that did not finish, as on slow disks.
	maxCampaignDoublings = 4
	// heartbeatBurstTicks is how long a leader sends heartbeats when followers must learn something.
	heartbeatBurstTicks = 3 * raftHeartbeatTicks
)

type election struct {
	campaignTime time.Duration
	doublings    int
}

// scheduleCampaign starts the timer of a replica that has no leader. One of the live voters, chosen
// by region id, goes first, which avoids split votes and spreads a failed store's leaderships.
func (r *replica) scheduleCampaign() {
	r.keepTicking()
	r.postponeCampaign()
	candidates := slices.DeleteFunc(slices.Clone(r.members), func(m member) bool {
		return m.IsLearner || m.peer != nil && (m.peer.IsSuspect() || m.peer.IsDiskSlow)
	})
	// A replica that has just granted a vote, or stepped down for one, waits for its result.
	isVoting := r.raft.BasicStatus().GetVote() != raft.None && r.term != r.log.State.Term
	if len(candidates) > 0 && candidates[r.regionID%uint64(len(candidates))].peer == nil && !isVoting && !r.node.isSheddingLeaders() {
		r.election.campaignTime = r.node.now
	}
}

func (r *replica) postponeCampaign() {
	interval := campaignInterval << r.election.doublings
	if r.node.isSheddingLeaders() {
		interval *= 4
	}
	r.election.campaignTime = r.node.now + interval*3/4 + time.Duration(r.node.host.Uint64()%uint64(interval/2))
}

func (r *replica) campaign() {
	if r.role == raft.StateCandidate {
		r.election.doublings = min(r.election.doublings+1, maxCampaignDoublings)
	}
	_ = r.raft.Campaign() // cannot fail: Raft ignores a campaign that it may not start
	r.observeRaft()
	r.postponeCampaign()
}

func (r *replica) forgetLeader() {
	_ = r.raft.ForgetLeader() // cannot fail
	r.observeRaft()
}

// forgetLeaders starts elections in the regions that a peer led.
func (n *Node) forgetLeaders(p *peerLink) {
	for _, r := range n.replicas.all {
		if r.leaderPeer == p {
			r.forgetLeader()
		}
	}
}

// wakeLeaders contacts a peer that has come back, for every region that it may have fallen behind in.
func (n *Node) wakeLeaders(p *peerLink) {
	for _, r := range n.replicas.all {
		if r.role == raft.StateLeader && r.findMember(p) != nil {
			r.sendHeartbeats()
		}
	}
}

// admitPreVote keeps a replica that lost contact from deposing a leader that this one still hears.
func (r *replica) admitPreVote(message *wire.RaftMessage) bool {
	switch {
	case r.role == raft.StateLeader:
		r.sendHeartbeats()
		return false
	case message.From == r.leaderID:
		r.forgetLeader()
		r.postponeCampaign()
	}
	return r.leaderPeer == nil || r.leaderPeer.IsSuspect()
}

func (r *replica) sendHeartbeats() {
	r.heartbeatTicksLeft = heartbeatBurstTicks
	r.keepTicking()
}

func (r *replica) keepTicking() {
	if !r.isTicking {
		r.isTicking, r.node.replicas.ticking = true, append(r.node.replicas.ticking, r)
	}
}

func (n *Node) tickReplicas() {
	ticking := n.replicas.ticking
	n.replicas.ticking = nil
	for _, r := range ticking {
		r.isTicking = false
		if !r.isDestroyed && r.tick() {
			r.keepTicking()
		}
	}
}

// tick reports whether the replica needs further ticks.
func (r *replica) tick() bool {
	if r.role == raft.StateLeader {
		isBusy := r.leader != nil && r.leader.tick()
		// A replica can win an election, and then apply its own removal, which its predecessor proposed.
		// Raft drops its proposals from then on, and followers start no election while its store is alive.
		if r.findMemberByID(r.id) == nil {
			r.transferLeadership(func(*member) bool { return true })
			isBusy = true
		}
		if !r.needsHeartbeats() {
			return isBusy
		}
		r.heartbeatTicksLeft = max(0, r.heartbeatTicksLeft-1)
		r.raft.Tick()
		r.repeatTransfer()
		r.markChanged()
		return true
	}
	if r.leaderPeer != nil && !r.leaderPeer.IsLive() {
		r.forgetLeader()
	}
	if r.leaderID != raft.None || r.state == nil {
		return false
	}
	if r.node.now >= r.election.campaignTime && r.node.checkVouched() && r.hasLiveQuorum() {
		r.campaign()
	}
	return true
}

// repeatTransfer tells the target of a leadership transfer to campaign again. Raft does so only once,
// and a target that has yet to apply its own promotion ignores it, while proposals stay blocked.
func (r *replica) repeatTransfer() {
	targetID := r.raft.BasicStatus().LeadTransferee
	r.visitFollowers(func(m *member, progress *tracker.Progress) {
		if m.Id == targetID && progress.Match == r.log.GetLastIndex() {
			r.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: &targetID, Term: new(r.term)})
		}
	})
}

// needsHeartbeats reports whether a live follower is behind, or has not accepted the leader's term.
func (r *replica) needsHeartbeats() bool {
	isNeeded := r.heartbeatTicksLeft > 0 || r.raft.BasicStatus().LeadTransferee != raft.None
	r.visitFollowers(func(m *member, progress *tracker.Progress) {
		isUnconfirmed := !m.IsLearner && m.acceptedGeneration != m.peer.Generation
		isNeeded = isNeeded || m.isLive() && (progress.Match < r.log.GetLastIndex() || isUnconfirmed)
	})
	return isNeeded
}

func (r *replica) visitFollowers(visit func(*member, *tracker.Progress)) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := r.findMemberByID(id); m != nil && m.peer != nil {
			visit(m, &progress)
		}
	})
}

// transferLeadership starts handing the region to an eligible voter that is healthy and up to date,
// and returns it. It returns nil if there is none.
func (r *replica) transferLeadership(isEligible func(*member) bool) *member {
	var candidates []*member
	r.visitFollowers(func(m *member, progress *tracker.Progress) {
		if !m.IsLearner && !m.peer.IsSuspect() && progress.State == tracker.StateReplicate && isEligible(m) {
			candidates = append(candidates, m)
		}
	})
	// A leader that has been removed can commit nothing, so a successor with a slow disk is better than none.
	hasSlowDisk := func(m *member) bool { return m.peer.IsDiskSlow }
	if healthy := slices.DeleteFunc(slices.Clone(candidates), hasSlowDisk); len(healthy) > 0 || r.findMemberByID(r.id) != nil {
		candidates = healthy
	}
	if len(candidates) == 0 {
		return nil
	}
	target := candidates[r.regionID%uint64(len(candidates))]
	if r.raft.BasicStatus().LeadTransferee == raft.None {
		r.raft.TransferLeader(target.Id)
		r.markChanged()
		r.keepTicking()
	}
	return target
}
