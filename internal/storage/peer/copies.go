package peer

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
)

const (
	// warningTicks is the period at which a warning is repeated.
	warningTicks = int(30 * time.Second / TickInterval)
	// outdatedTicks is how long an outdated copy still sends headers, to verify the other copies, once it has heard
	// an original or a verified copy. Until then, a store that needs its verification may have yet to start.
	outdatedTicks = int(2 * time.Second / TickInterval)
)

// CopyRemedy tells operators how to end the wait of a copy.
const CopyRemedy = "start all other nodes with their data, and if addresses have changed, run `readset cluster adopt --join ADDRESSES`; " +
	"add --assume-current to do without a lost node, but only if no other instance of the store has run since it was copied"

// CheckCopy returns ErrDiskBehind once the outdatedTicks of an outdated copy have elapsed.
func (t *Table) CheckCopy() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tickCount < t.failureTick {
		return nil
	}
	return t.outdatedError
}

// IsOutdatedCopy reports whether another copy has heard of writes that the local copy lacks.
func (t *Table) IsOutdatedCopy() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.outdatedError != nil
}

// ListMissingAddresses returns the addresses of the stores that have yet to verify the disk.
func (t *Table) ListMissingAddresses() (addresses []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.listMissingWitnesses() {
		addresses = append(addresses, p.GetAddress())
	}
	return addresses
}

// SetAddresses supplies the addresses of the stores that are silent.
func (t *Table) SetAddresses(stores []*wire.StoreAddress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.receiveMovedStores(stores)
}

// IsDiscardedCopy reports whether every store started on a copy, and p has reported its own to be outdated. Such a cluster
// resumes from the time of the other copies, as it would if that of p were as recent.
func (t *Table) IsDiscardedCopy(p *Peer) bool { return t.isClusterCopy.Load() && p.isOutdated.Load() }

// HasVerifiedCopy reports whether p has verified the disk in this run, or in an earlier one before it discarded its own.
func (t *Table) HasVerifiedCopy(p *Peer) bool { return p.HasVerifiedDisk() || t.IsDiscardedCopy(p) }

// GetCopyState returns what the next run on this copy has to know.
func (t *Table) GetCopyState() engine.CopyState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := engine.CopyState{IsClusterCopy: t.isClusterCopy.Load()}
	for _, p := range t.all {
		if t.IsDiscardedCopy(p) {
			state.DiscardedStoreIDs = append(state.DiscardedStoreIDs, p.StoreID)
		}
	}
	return state
}

func (t *Table) isUnusedCopy() bool {
	return t.config.IsCopy && (!t.IsDiskVerified() || t.config.Identity.getDurable().SyncCount == 1)
}

func (t *Table) updateCopyVerification() {
	mayBeInService := func(p *Peer) bool { return t.isInService(p) || t.info.FindStore(p.StoreID) == nil }
	if t.outdatedError == nil && !slices.ContainsFunc(t.listMissingWitnesses(), mayBeInService) {
		t.isClusterCopy.CompareAndSwap(false, !slices.ContainsFunc(t.all, func(p *Peer) bool { return p.HasVerifiedDisk() && !p.isCopy }))
		t.isDiskVerified.Store(true)
	}
}

func (t *Table) isInService(p *Peer) bool {
	store := t.info.FindStore(p.StoreID)
	return store != nil && (store.State == wire.StoreRecord_ACTIVE || store.State == wire.StoreRecord_DRAINING)
}

// listMissingWitnesses returns the stores that may have heard of writes that a copy lacks, and have not verified it. The whole
// store waits for those in service. For any other, only the replicas that list it may have to.
func (t *Table) listMissingWitnesses() (missing []*Peer) {
	for _, store := range t.info.GetStores() {
		if store.Id != t.GetStoreID() {
			t.getPeer(store.Id)
		}
	}
	for _, p := range t.all {
		if !t.HasVerifiedCopy(p) && (t.isInService(p) || p.useCount.Load() > 0) {
			missing = append(missing, p)
		}
	}
	return missing
}

func (t *Table) contactMissingWitnesses() {
	var addresses []string
	for _, p := range t.listMissingWitnesses() {
		p.usedUntilTick, addresses = t.tickCount+retentionTicks, append(addresses, p.GetAddress())
	}
	if t.IsUnverifiedCopy() { // any store may report the address of a missing one
		for _, p := range t.all {
			if t.isInService(p) {
				p.usedUntilTick = t.tickCount + retentionTicks
			}
		}
	}
	if len(addresses) > 0 && t.tickCount%warningTicks == verificationTicks {
		t.config.Logger.Warn("the store may be an outdated copy, since its files or its address are new, or it had no inventory; it counts toward no majority until the other stores have checked it", "missing_nodes", addresses,
			"remedy", CopyRemedy)
	}
}

// listMovedStores lets copies at new addresses find each other. A store registers its address only once it is verified.
func (t *Table) listMovedStores() (moved []*wire.StoreAddress) {
	for _, p := range t.all {
		if p.silentTicks < downTicks && p.GetAddress() != t.info.FindStore(p.StoreID).GetAddress() {
			moved = append(moved, &wire.StoreAddress{StoreId: p.StoreID, Address: p.GetAddress()})
		}
	}
	return moved
}

func (t *Table) receiveMovedStores(moved []*wire.StoreAddress) {
	for _, store := range moved {
		if p := t.byStoreID[store.GetStoreId()]; p != nil && p.silentTicks >= downTicks {
			p.setAddress(store.GetAddress())
		}
	}
}
