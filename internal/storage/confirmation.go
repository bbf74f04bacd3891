package storage

import (
	"math"
	"slices"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/wire"
)

// One probe confirms all of a node's leaderships on a peer. The node claims each (region, term)
// once. The peer accepts a claim if its replica is in that term, and raises its epoch for the node
// before any accepted replica moves to a higher term. So a reply with an unchanged epoch and boot
// proves that none of those replicas had voted for a successor when the probe arrived. A new epoch
// voids all claims, and the node makes them again.

// sendProbe queues a probe with the current sequence. A caller that needs a probe sent after some
// event raises the sequence first.
func (n *Node) sendProbe(p *peerLink) {
	probe := &wire.Probe{Sequence: n.peers.probeSequence, Stamp: wire.NewStamp(n.newest)}
	if p.HasUnacceptedClaims && p.IsLive() {
		for _, l := range n.replicas.leaders {
			if m := l.findMember(p); m != nil && !m.IsLearner && m.acceptedGeneration != p.Generation {
				probe.Claims = append(probe.Claims, &wire.Leadership{RegionId: l.regionID, Term: l.term, ReplicaId: m.Id})
				l.keepTicking()
			}
		}
		p.HasUnacceptedClaims = len(probe.Claims) > 0
	}
	p.lastProbeTick = n.tickCount
	n.getUrgentOutbox(p).Probe = probe
}

func (n *Node) receiveProbe(p *peerLink, probe *wire.Probe) {
	n.observeStamp(probe.Stamp.ToKV())
	n.joinIdleRound(probe.IdleRoundTimestamp)
	reply := &wire.ProbeReply{Sequence: probe.Sequence, Timestamp: probe.Stamp.GetTimestamp(), Epoch: p.Epoch, WallClockMicros: n.getWallClock()}
	for _, claim := range probe.Claims {
		if r := n.replicas.byRegionID[claim.RegionId]; r != nil && r.id == claim.ReplicaId && r.term == claim.Term {
			r.confirmedPeer, reply.Accepted = p, append(reply.Accepted, claim)
		}
	}
	outbox := p.GetOutbox()
	outbox.ProbeReplies = append(outbox.ProbeReplies, reply)
}

// revokeConfirmation runs before the replica acts in a higher term, or is destroyed.
func (r *replica) revokeConfirmation() {
	if r.confirmedPeer != nil {
		r.confirmedPeer.Epoch++
		r.confirmedPeer = nil
	}
}

func (n *Node) receiveProbeReply(p *peerLink, reply *wire.ProbeReply) {
	generation := p.Generation
	if !p.ReceiveProbeReply(reply) {
		return
	}
	for _, claim := range reply.Accepted {
		if r := n.replicas.byRegionID[claim.RegionId]; r != nil && r.leader != nil && r.term == claim.Term {
			if m := r.findMember(p); m != nil && m.Id == claim.ReplicaId {
				m.acceptedGeneration = p.Generation
			}
		}
	}
	if p.Generation != generation {
		n.sendProbe(p)
	}
	n.rounds.hasNewConfirmation = true
	n.rounds.isRequested = n.rounds.isRequested || !n.rounds.isRunning && n.rounds.hasLaggingRegion
}

// getConfirmation returns the newest probe that a quorum of the current voters has answered in the
// leader's term. The leader counts for any probe, since it is in that term now.
func (l *leader) getConfirmation() peer.Confirmation {
	var buffer [8]peer.Confirmation
	answers := buffer[:0]
	for index := range l.members {
		switch m := &l.members[index]; {
		case m.IsLearner:
		case m.peer == nil:
			answers = append(answers, peer.Confirmation{Sequence: math.MaxUint64, Timestamp: l.node.newest.Timestamp})
		case m.acceptedGeneration == m.peer.Generation:
			answers = append(answers, m.peer.Confirmed)
		}
	}
	if len(answers) < l.quorumSize {
		return peer.Confirmation{}
	}
	for range l.quorumSize - 1 {
		index := findNewest(answers)
		answers = slices.Delete(answers, index, index+1)
	}
	return answers[findNewest(answers)]
}

func findNewest(answers []peer.Confirmation) int {
	newest := 0
	for index, answer := range answers {
		if answer.Sequence > answers[newest].Sequence ||
			answer.Sequence == answers[newest].Sequence && answer.Timestamp > answers[newest].Timestamp {
			newest = index
		}
	}
	return newest
}

// isClosed reports whether every commit of the region at or below timestamp is applied here or holds
// a lock here. That is so once a quorum has confirmed the leader after timestamp was issued: earlier
// terms' commits are in the applied log or prepared, this term's took their locks before their
// timestamps, and no later term had begun.
func (l *leader) isClosed(timestamp kv.Timestamp) bool {
	if l.closedTimestamp < timestamp {
		l.closedTimestamp = max(l.closedTimestamp, l.getConfirmation().Timestamp)
	}
	return l.closedTimestamp >= timestamp
}

func (n *Node) getWallClock() kv.Timestamp {
	return kv.Timestamp(max(0, n.host.WallClock().UnixMicro()))
}
