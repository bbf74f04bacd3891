package storage

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/peer"
)

// ErrRestartRequired is the failure of a node whose store an operator has declared to be current. Start it again on that store.
var ErrRestartRequired = errors.New("an operator has declared the store to be current")

// copyCheck is the state of a store that shows a sign of being a copy: its engine reports one, or its address has changed,
// as the address of a cloned volume does.
type copyCheck struct {
	isPending        atomic.Bool // from the start until the store is durably accepted
	isAssumedCurrent atomic.Bool // see wire.AdoptStore
}

// acceptVerifiedCopy waits until the peers have verified the disk and its replicas have caught up, or until an operator
// declares it to be current. Later starts need neither.
func (n *Node) acceptVerifiedCopy() error {
	saved, isMarked := n.Engine.GetCopyState(), n.Engine.IsCopy()
	isWaiting := func() bool { return !n.Peers.IsDiskVerified() || n.Peers.RecoveringReplicaCount.Load() > 0 }
	for isWaiting() && (!n.copy.isAssumedCurrent.Load() || n.Peers.IsOutdatedCopy()) {
		if n.isStopping.Load() {
			return nil
		}
		if err := n.Peers.CheckCopy(); err != nil {
			return err
		}
		// A store whose only sign is its address may return to the old one, until it has taken part at the new one.
		state, needsMark := n.Peers.GetCopyState(), !isMarked && n.Peers.IsDiskVerified()
		if needsMark || state.IsClusterCopy != saved.IsClusterCopy || !slices.Equal(state.DiscardedStoreIDs, saved.DiscardedStoreIDs) {
			disk.Check(n.Engine.SetCopyState(state))
			saved, isMarked = state, true
		}
		host.Sleep(n.Host, peer.TickInterval)
	}
	m := n.member
	m.mailbox.Post(func() { // only the member's handler writes the identity
		n.identity.SetAddress(m.disk, n.Address)
		store := m.disk.Flush()
		m.mailbox.RunBlocking(func() {
			disk.Check(store.Sync())
			disk.Check(n.Engine.AcceptCopy())
		})
		if isWaiting() {
			n.fail(ErrRestartRequired)
		} else {
			n.copy.isPending.Store(false)
		}
	})
	return nil
}

// answerAdoptStore works before any seed has confirmed the store's cluster.
func (n *Node) answerAdoptStore(request *wire.AdoptStore) *wire.Message {
	info, storeID := n.info.Load(), n.Peers.GetStoreID()
	if slices.ContainsFunc(request.GetStores(), func(store *wire.StoreAddress) bool { return store.GetStoreId() == storeID }) {
		n.member.seeds.isUnconfirmed.Store(false)
		n.Peers.SetAddresses(request.Stores)
	}
	if slices.Contains(request.GetCurrentBootIds(), n.identity.GetBootID()) {
		n.copy.isAssumedCurrent.Store(true)
	}
	record := info.FindStore(storeID)
	return &wire.Message{Body: &wire.Message_AdoptionState{AdoptionState: &wire.AdoptionState{
		ClusterId: info.ClusterId, Store: &wire.StoreAddress{StoreId: storeID, Address: n.Address}, BootId: n.identity.GetBootID(),
		IsWaitingCopy: n.copy.isPending.Load(), IsOutdated: n.Peers.IsOutdatedCopy(), MissingAddresses: n.Peers.ListMissingAddresses(),
		IsRegistered: record.GetAddress() == n.Address && record.GetState() != wire.StoreRecord_REPLACED,
	}}}
}
