package peer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
)

func newDisk() *disk.Disk { return disk.New(engine.NewMemory(host.NewSystem(), nil)) }

func copyDisk(source *disk.Disk) *disk.Disk {
	image := newDisk()
	source.Scan(kv.Span{Start: []byte{0}, End: kv.MaxKey}, func(key, value []byte) bool {
		image.Set(key, value)
		return true
	})
	return image
}

func boot(t *testing.T, d *disk.Disk) *Identity {
	identity, err := OpenIdentity(d, rand.Uint64)
	require.NoError(t, err)
	return identity
}

// exchange passes headers between a store and its witness until both have settled.
func exchange(store *Identity, witness *Identity, storeAtWitness *Peer) (*Peer, error) {
	witnessAtStore := New(store, witness.GetStoreID())
	for range 4 {
		if _, err := storeAtWitness.ReceiveHeader(witnessAtStore.TakeOutbox(false)); err != nil {
			return nil, err
		}
		if _, err := witnessAtStore.ReceiveHeader(storeAtWitness.TakeOutbox(false)); err != nil {
			return nil, err
		}
	}
	return witnessAtStore, nil
}

func TestOnlyAnOldDiskIsRefused(t *testing.T) {
	d, witness := newDisk(), boot(t, newDisk())
	boot(t, d)
	earlierBootImage := copyDisk(d)
	store := boot(t, d)
	sameBootImage := copyDisk(d)
	store.BeginSync(true)
	store.FinishSync()
	storeAtWitness := New(witness, store.GetStoreID())
	_, err := exchange(store, witness, storeAtWitness)
	require.NoError(t, err)

	for _, image := range []*disk.Disk{earlierBootImage, sameBootImage} {
		for range 3 { // restarting it again does not hide the loss
			_, err = exchange(boot(t, image), witness, storeAtWitness)
			require.ErrorIs(t, err, ErrDiskBehind)
			require.Equal(t, store.GetBootID(), storeAtWitness.heard.Boot.Id, "the evidence was overwritten")
		}
	}
	for range downTicks {
		storeAtWitness.Tick()
	}
	link, err := exchange(boot(t, d), witness, storeAtWitness)
	require.NoError(t, err)
	require.True(t, link.IsLive() && storeAtWitness.IsLive())
}

func TestNewerFormatIsRefused(t *testing.T) {
	d := newDisk()
	d.Put(keys.StoreIdentity, &wire.StoreIdentity{FormatVersion: formatVersion + 1, StoreId: 1})
	_, err := OpenIdentity(d, rand.Uint64)
	require.ErrorContains(t, err, "format version 2")
}
