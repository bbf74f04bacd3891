package peer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
)

// formatVersion is the version of everything that a storage node stores.
const formatVersion = 1

// ErrDiskBehind means that the disk lacks writes that this store once reported as durable. Its
// replicas could contradict their own votes and acknowledgements, so it must never run again.
var ErrDiskBehind = errors.New("the disk is older than what this store has acknowledged")

// Identity is who a store is and how far its disk has come.
//
// Raft assumes that a disk never goes back in time. To detect one that did, a store counts its
// syncs of Raft state, tells each peer the count along with every vote and acknowledgement, and
// remembers the counts that it is told. An empty disk gets a new store id, which no region knows.
type Identity struct {
	disk      *disk.Disk
	stored    *wire.StoreIdentity
	positions *wire.StorePositions
	// durable is the position that peers are told. Positions are replaced, never modified.
	durable *wire.Boot
}

// OpenIdentity starts a new boot of the store on d, formatting an empty disk, and syncs it.
func OpenIdentity(d *disk.Disk, newRandomID func() uint64) (*Identity, error) {
	identity := &Identity{disk: d, stored: &wire.StoreIdentity{}, positions: &wire.StorePositions{}}
	if !d.Load(keys.StoreIdentity, identity.stored) {
		identity.stored = &wire.StoreIdentity{FormatVersion: formatVersion, StoreId: newRandomID()}
	}
	if version := identity.stored.FormatVersion; version != formatVersion {
		return nil, fmt.Errorf("the store has format version %d, and this release reads only version %d", version, formatVersion)
	}
	if d.Load(keys.StorePositions, identity.positions) {
		identity.stored.Boots = append(identity.stored.Boots, identity.positions.Boot)
	}
	identity.durable = &wire.Boot{Number: uint64(len(identity.stored.Boots)) + 1, Id: newRandomID(), SyncCount: 1}
	identity.positions.Boot = identity.durable
	d.Put(keys.StoreIdentity, identity.stored)
	d.Put(keys.StorePositions, identity.positions)
	return identity, d.Flush().Sync()
}

// GetStoreID returns the id that the disk got when it was formatted.
func (i *Identity) GetStoreID() uint64 { return i.stored.StoreId }

// GetBootID returns the random id of this run.
func (i *Identity) GetBootID() uint64 { return i.durable.Id }

// BeginSync writes the positions for the next sync to cover. A sync that only saves what was heard
// is not counted, or idle stores would keep each other syncing.
func (i *Identity) BeginSync(hasRaftState bool) {
	if boot := i.positions.Boot; hasRaftState {
		i.positions.Boot = &wire.Boot{Number: boot.Number, Id: boot.Id, SyncCount: boot.SyncCount + 1}
	}
	i.disk.Put(keys.StorePositions, i.positions)
}

// FinishSync publishes the position that BeginSync wrote.
func (i *Identity) FinishSync() { i.durable = i.positions.Boot }

// checkHeard returns ErrDiskBehind unless the disk's history includes the position.
func (i *Identity) checkHeard(heard *wire.Boot, peerStoreID uint64) error {
	if heard.GetSyncCount() == 0 {
		return nil
	}
	var own *wire.Boot
	if heard.Number == i.durable.Number {
		own = i.durable
	} else if heard.Number-1 < uint64(len(i.stored.Boots)) {
		own = i.stored.Boots[heard.Number-1]
	}
	if own.GetId() != heard.Id || own.GetSyncCount() < heard.SyncCount {
		return fmt.Errorf("store %016x heard sync %d of boot %d from store %016x: %w",
			peerStoreID, heard.SyncCount, heard.Number, i.stored.StoreId, ErrDiskBehind)
	}
	return nil
}

// getHeard returns the stored record of what a peer has reported, adding one if there is none.
func (i *Identity) getHeard(storeID uint64) *wire.HeardPosition {
	index := slices.IndexFunc(i.positions.Heard, func(heard *wire.HeardPosition) bool { return heard.StoreId == storeID })
	if index < 0 {
		index, i.positions.Heard = len(i.positions.Heard), append(i.positions.Heard, &wire.HeardPosition{StoreId: storeID})
	}
	return i.positions.Heard[index]
}
