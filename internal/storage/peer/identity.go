package peer

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// ErrDiskBehind means that the disk lacks writes that this store once reported as durable. Its
// replicas could contradict their own votes and acknowledgements, so it must never run again.
var ErrDiskBehind = errors.New("the disk is older than what this store has acknowledged")

// Identity is who a store is and how far its disk has come. It is safe for concurrent use.
//
// Raft assumes that a disk never goes back in time. To detect one that did, a store counts its
// syncs of Raft state, tells each peer the count along with every vote and acknowledgement, and
// remembers the counts that it is told. An empty disk gets a new store id, which no region knows.
type Identity struct {
	stored *format.StoreIdentity
	bootID uint64

	mutex sync.Mutex
	// durable is the position that peers are told, and syncing that of the sync in flight. Positions are replaced,
	// never modified.
	durable, syncing *wire.Boot
	heard            []*heardPosition
}

type heardPosition struct {
	storeID   uint64
	boot      *wire.Boot // written under both Identity.mutex and Table.mutex
	isUnsaved bool
}

func toStoredBoot(boot *wire.Boot) *format.Boot {
	return &format.Boot{Number: boot.GetNumber(), Id: boot.GetId(), SyncCount: boot.GetSyncCount()}
}

func toWireBoot(boot *format.Boot) *wire.Boot {
	return &wire.Boot{Number: boot.GetNumber(), Id: boot.GetId(), SyncCount: boot.GetSyncCount()}
}

func isLater(boot, other *wire.Boot) bool {
	return boot.GetNumber() > other.GetNumber() || boot.GetId() == other.GetId() && boot.GetSyncCount() > other.GetSyncCount()
}

// LoadIdentity reads the store on d, or invents one for an empty disk. ObservePositions and StartBoot follow.
func LoadIdentity(d *disk.Disk, newRandomID func() uint64) (*Identity, error) {
	i := &Identity{stored: &format.StoreIdentity{}, bootID: newRandomID()}
	if !d.Load(keys.StoreIdentity, i.stored) {
		i.stored.StoreId = newRandomID()
	}
	if version := i.GetRequiredVersion(); version > clusterversion.Latest {
		return nil, fmt.Errorf("the store requires cluster version %d, and this binary supports only versions up to %d; run a newer binary", version, clusterversion.Latest)
	}
	positions := &format.StorePositions{}
	d.Load(keys.StorePositions, positions)
	i.ObservePositions(positions)
	return i, nil
}

// ObservePositions takes the positions in a frame of the write-ahead log.
func (i *Identity) ObservePositions(positions *format.StorePositions) {
	if own := toWireBoot(positions.GetBoot()); isLater(own, i.durable) {
		i.durable = own
	}
	for _, heard := range positions.GetHeard() {
		i.recordHeard(i.getHeard(heard.StoreId), toWireBoot(heard.Boot))
	}
}

// CheckNextFrame fails if syncs are missing between the checkpoint or the last frame and the frame with positions. A checkpoint
// is durable before the frames that it replaces are removed, and a boot before its first frame.
func (i *Identity) CheckNextFrame(positions *format.StorePositions) error {
	if own := toWireBoot(positions.GetBoot()); own.Number > i.durable.GetNumber() || own.Id == i.durable.GetId() && own.SyncCount > i.durable.GetSyncCount()+1 {
		return fmt.Errorf("a .log file is corrupt or missing: sync %d of boot %d is followed by sync %d of boot %d",
			i.durable.GetSyncCount(), i.durable.GetNumber(), own.SyncCount, own.Number)
	}
	return nil
}

// StartBoot makes a new boot of the store durable, in the current format version.
func (i *Identity) StartBoot(d *disk.Disk) error {
	if i.durable != nil {
		i.stored.Boots = append(i.stored.Boots, toStoredBoot(i.durable))
	}
	i.stored.FormatVersion = max(i.stored.FormatVersion, format.Version)
	i.durable = &wire.Boot{Number: uint64(len(i.stored.Boots)) + 1, Id: i.bootID, SyncCount: 1}
	d.Put(keys.StoreIdentity, i.stored)
	i.WriteCheckpoint(d)
	return d.Flush().Sync()
}

// GetFormatVersion returns the version of the last boot, which StartBoot raises.
func (i *Identity) GetFormatVersion() uint32 { return i.stored.FormatVersion }

// GetRequiredVersion returns the cluster version that a binary must support to open the store.
func (i *Identity) GetRequiredVersion() clusterversion.Version {
	return clusterversion.Decode(i.stored.FormatVersion)
}

// RequireVersion raises GetRequiredVersion in the disk's batch. It must not run concurrently with that method.
func (i *Identity) RequireVersion(d *disk.Disk, version clusterversion.Version) {
	if version > i.GetRequiredVersion() {
		i.stored.FormatVersion = uint32(version)
		d.Put(keys.StoreIdentity, i.stored)
	}
}

// GetAddress returns the address at which the store last served, or "" if that is unknown.
func (i *Identity) GetAddress() string { return i.stored.Address }

// SetAddress changes GetAddress in the disk's batch. It must not run concurrently with that method, or with RequireVersion.
func (i *Identity) SetAddress(d *disk.Disk, address string) {
	i.stored.Address = address
	d.Put(keys.StoreIdentity, i.stored)
}

// GetStoreID returns the id that the disk got when it was formatted.
func (i *Identity) GetStoreID() uint64 { return i.stored.StoreId }

// GetBootID returns the random id of this run.
func (i *Identity) GetBootID() uint64 { return i.bootID }

// WriteCheckpoint writes all positions to the disk's batch.
func (i *Identity) WriteCheckpoint(d *disk.Disk) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	positions := &format.StorePositions{Boot: toStoredBoot(i.durable)}
	for _, heard := range i.heard {
		positions.Heard = append(positions.Heard, &format.HeardPosition{StoreId: heard.storeID, Boot: toStoredBoot(heard.boot)})
	}
	d.Put(keys.StorePositions, positions)
}

// BeginSync implements wal.Positions. A sync that only saves what was heard is not counted, or idle stores would
// keep each other syncing.
func (i *Identity) BeginSync(hasRaftState bool) *format.StorePositions {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.syncing = i.durable; hasRaftState {
		i.syncing = &wire.Boot{Number: i.durable.Number, Id: i.durable.Id, SyncCount: i.durable.SyncCount + 1}
	}
	positions := &format.StorePositions{Boot: toStoredBoot(i.syncing)}
	for _, heard := range i.heard {
		if heard.isUnsaved {
			heard.isUnsaved = false
			positions.Heard = append(positions.Heard, &format.HeardPosition{StoreId: heard.storeID, Boot: toStoredBoot(heard.boot)})
		}
	}
	return positions
}

// FinishSync implements wal.Positions.
func (i *Identity) FinishSync() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.durable = i.syncing
}

// HasUnsavedPositions reports whether the next sync would save something that was heard.
func (i *Identity) HasUnsavedPositions() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.ContainsFunc(i.heard, func(heard *heardPosition) bool { return heard.isUnsaved })
}

// checkHeard returns ErrDiskBehind unless the disk's history includes the position.
func (i *Identity) checkHeard(heard *wire.Boot, peerStoreID uint64) error {
	if heard.GetSyncCount() == 0 {
		return nil
	}
	own := i.getDurable()
	if heard.Number != own.Number {
		if own = nil; heard.Number-1 < uint64(len(i.stored.Boots)) {
			own = toWireBoot(i.stored.Boots[heard.Number-1])
		}
	}
	if own.GetId() != heard.Id || own.GetSyncCount() < heard.SyncCount {
		return fmt.Errorf("store %016x heard sync %d of boot %d from store %016x: %w",
			peerStoreID, heard.SyncCount, heard.Number, i.stored.StoreId, ErrDiskBehind)
	}
	return nil
}

// getHeard returns the record of what a peer has reported, adding one if there is none.
func (i *Identity) getHeard(storeID uint64) *heardPosition {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	index := slices.IndexFunc(i.heard, func(heard *heardPosition) bool { return heard.storeID == storeID })
	if index < 0 {
		index, i.heard = len(i.heard), append(i.heard, &heardPosition{storeID: storeID})
	}
	return i.heard[index]
}

func (i *Identity) recordHeard(heard *heardPosition, boot *wire.Boot) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isLater(boot, heard.boot) {
		heard.boot, heard.isUnsaved = boot, true
	}
}

func (i *Identity) getDurable() *wire.Boot {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.durable
}
