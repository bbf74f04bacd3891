package storage

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/wire"
)

const (
	// vouchTicks is how long a starting store waits for every other store to vouch for its disk,
	// before it proceeds with those that have.
	vouchTicks = int(500 * time.Millisecond / peer.TickInterval)
	// peerRetention is how long heartbeats continue after the last shared region has gone.
	peerRetention = 5 * time.Second
)

// peerTable holds the stores that this one has talked to.
type peerTable struct {
	byStoreID map[uint64]*peerLink
	all       []*peerLink
	// isVouched ends the wait at startup, during which the node sends and accepts only headers.
	isVouched     bool
	probeSequence uint64
}

// peerLink is a peer with the node's bookkeeping for it.
type peerLink struct {
	*peer.Peer
	heartbeatExpiry time.Duration
	busyExpiry      time.Duration // of its last LargeEntryNotice
	lastProbeTick   int
	leadCount       int // local leaders that have a voter on the peer
	// isUrgent sends the outbox in this turn. Otherwise it waits for an urgent message, or for a tick
	// at which no batch is about to bring one.
	isUrgent    bool
	outboxBytes int
	flushTime   time.Duration
}

func (n *Node) getPeer(storeID uint64) *peerLink {
	p := n.peers.byStoreID[storeID]
	if p == nil {
		p = &peerLink{Peer: peer.New(n.identity, storeID)}
		p.Address = n.info.FindStore(storeID).GetAddress()
		if n.peers.byStoreID == nil {
			n.peers.byStoreID = map[uint64]*peerLink{}
		}
		n.peers.byStoreID[storeID], n.peers.all = p, append(n.peers.all, p)
	}
	return p
}

// keepPeer exchanges heartbeats with a peer for peerRetention.
func (n *Node) keepPeer(p *peerLink) { p.heartbeatExpiry = n.now + peerRetention }

func (n *Node) getUrgentOutbox(p *peerLink) *wire.PeerBatch {
	p.isUrgent = true
	return p.GetOutbox()
}

func (n *Node) receivePeerBatch(from string, batch *wire.PeerBatch) {
	if batch.GetToStoreId() != n.getStoreID() {
		n.withdrawLargeEntries(from, batch.GetToStoreId())
		return // meant for the store that had this address before
	}
	p := n.getPeer(batch.FromStoreId)
	wasLive := p.IsLive()
	header, err := p.ReceiveHeader(batch)
	disk.Check(err)
	p.Address = from
	p.isUrgent = p.isUrgent || header.NeedsAnswer
	n.syncer.hasUnsavedPositions = n.syncer.hasUnsavedPositions || header.HasNewPosition
	if header.HasRestarted {
		n.forgetLeaders(p)
	}
	if (!wasLive || header.HasRestarted) && p.IsLive() {
		n.logger.Info("peer is up", "address", p.Address)
		n.wakeLeaders(p)
	}
	if !header.IsValid || !n.checkVouched() {
		return
	}
	for _, message := range batch.RaftMessages {
		n.receiveRaftMessage(p, message)
	}
	if batch.Probe != nil {
		hasEntries := func(message *wire.RaftMessage) bool { return len(message.Entries) > 0 }
		n.receiveProbe(p, batch.Probe)
		p.isUrgent = p.isUrgent || !batch.Probe.CanWait || !slices.ContainsFunc(batch.RaftMessages, hasEntries)
	}
	for _, reply := range batch.ProbeReplies {
		n.receiveProbeReply(p, reply)
	}
	for _, chunk := range batch.SnapshotChunks {
		n.receiveSnapshotChunk(p, chunk)
	}
	for _, ack := range batch.SnapshotAcks {
		n.receiveSnapshotAck(ack)
	}
}

// checkVouched reports whether the wait at startup is over. Raft messages pass only between stores
// that vouched for each other, so the wait is for the stores that would not be in the first quorum.
func (n *Node) checkVouched() bool {
	n.peers.isVouched = n.peers.isVouched || n.tickCount >= vouchTicks ||
		!slices.ContainsFunc(n.peers.all, func(p *peerLink) bool { return !p.HasVouched() })
	return n.peers.isVouched
}

func (n *Node) tickPeers() {
	n.peers.probeSequence++
	for _, p := range n.peers.all {
		if !n.isBusyWithLargeEntry(p) && p.Tick() {
			if n.now < p.heartbeatExpiry { // otherwise no region is shared, and silence is expected
				n.logger.Warn("peer is down", "address", p.Address)
			}
			n.forgetLeaders(p)
		}
		if n.now < p.heartbeatExpiry && (n.tickCount-p.lastProbeTick >= peer.HeartbeatTicks || !n.checkVouched()) {
			n.sendProbe(p)
		}
		p.isUrgent = p.isUrgent || p.HasOutbox() && (!n.pacer.isPacing || n.now-p.flushTime > n.tuning.BatchInterval)
	}
}

func (n *Node) flushPeers() {
	for _, p := range n.peers.all {
		if p.isUrgent {
			n.flushPeer(p)
		}
	}
}

func (n *Node) flushPeer(p *peerLink) {
	p.isUrgent, p.outboxBytes, p.flushTime = false, 0, n.now
	n.send(p.Address, &wire.Message{Body: &wire.Message_PeerBatch{PeerBatch: p.TakeOutbox(n.isSheddingLeaders())}})
}
