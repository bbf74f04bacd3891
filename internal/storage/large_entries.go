package storage

import (
	"time"

	"github.com/readset/readset/internal/wire"
)

// Copying and sending a log entry of tens of megabytes silences a store for longer than its peers'
// timeout. They would elect another leader before the entry is replicated, and the retried transaction
// would meet the same fate. So a store announces such an entry first, and its peers then stop counting
// its silence for a while, unless its process stops answering pings.
const (
	minLargeEntryBytes = 4 << 20
	// largeEntryTimePerByte covers sending an entry to two followers at 400 Mbit/s, and copying it.
	largeEntryTimePerByte = 60 * time.Nanosecond
)

// announceLargeEntry is called before the store works on an entry. It bypasses the outbox, which is
// sent only after that work.
func (n *Node) announceLargeEntry(byteCount int) {
	if byteCount < minLargeEntryBytes {
		return
	}
	notice := &wire.LargeEntryNotice{StoreId: n.getStoreID(), ByteCount: uint32(byteCount)}
	message := &wire.Message{ClusterId: n.info.ClusterId, Body: &wire.Message_LargeEntryNotice{LargeEntryNotice: notice}}
	for _, p := range n.peers.all {
		if p.IsLive() {
			n.config.Mesh.Send(p.Address, message)
		}
	}
}

// withdrawLargeEntries tells a peer that the pings which this process answers say nothing about
// formerStoreID, which had its address before.
func (n *Node) withdrawLargeEntries(peerAddress string, formerStoreID uint64) {
	n.send(peerAddress, &wire.Message{Body: &wire.Message_LargeEntryNotice{LargeEntryNotice: &wire.LargeEntryNotice{StoreId: formerStoreID}}})
}

func (n *Node) receiveLargeEntryNotice(notice *wire.LargeEntryNotice) {
	switch p := n.peers.byStoreID[notice.GetStoreId()]; {
	case p == nil:
	case notice.ByteCount == 0:
		p.busyExpiry = 0
	default:
		p.busyExpiry = max(p.busyExpiry, n.now+time.Duration(notice.ByteCount)*largeEntryTimePerByte)
	}
}

func (n *Node) isBusyWithLargeEntry(p *peerLink) bool {
	return n.now < p.busyExpiry && n.config.Mesh.IsReachable(p.Address)
}
