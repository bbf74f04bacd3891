package peer

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

var random = rand.New(rand.NewPCG(1, 1))

// image is a disk, with the positions in the frames of its write-ahead log.
type image struct {
	*engine.Image
	frames []*format.StorePositions
}

// store is one boot of a store.
type store struct {
	*Table
	identity *Identity
	engine   *engine.Memory
	frames   []*format.StorePositions
	sent     []*wire.PeerBatch // and not yet delivered
	accepted []*wire.RaftMessage
	changes  []Change
	err      error
}

// boot starts a store on from, which knows of the stores with knownIDs.
func boot(t *testing.T, from image, knownIDs ...uint64) *store {
	s := &store{engine: engine.NewMemory(host.NewSystem(), from.Image), frames: slices.Clone(from.frames)}
	d, info := disk.New(s.engine), &wire.ClusterInfo{}
	var err error
	s.identity, err = LoadIdentity(d, random.Uint64)
	require.NoError(t, err)
	for _, positions := range s.frames {
		s.identity.ObservePositions(positions)
	}
	require.NoError(t, s.identity.StartBoot(d))
	for _, storeID := range knownIDs {
		info.Stores = append(info.Stores, &wire.StoreRecord{Id: storeID})
	}
	s.Table = NewTable(Config{
		Host: host.NewSystem(), Identity: s.identity, Logger: slog.New(slog.DiscardHandler),
		Send:     func(_ string, message *wire.Message) { s.sent = append(s.sent, message.GetPeerBatch()) },
		OnChange: func(change Change) { s.changes = append(s.changes, change) },
	}, info)
	return s
}

func (s *store) getImage() image { return image{s.engine.GetImage(), slices.Clone(s.frames)} }

func (s *store) sync(hasRaftState bool) {
	s.frames = append(s.frames, s.identity.BeginSync(hasRaftState))
	s.identity.FinishSync()
}

func (s *store) takeSent() (sent []*wire.PeerBatch) {
	s.Flush()
	sent, s.sent = s.sent, nil
	return sent
}

func (s *store) receive(batches []*wire.PeerBatch) {
	for _, batch := range batches {
		if _, isValid, err := s.Receive("address", batch); err != nil {
			s.err = err
		} else if isValid {
			s.accepted = append(s.accepted, batch.RaftMessages...)
		}
	}
}

func (s *store) getPeerOf(other *store) *Peer { return s.GetPeer(other.GetStoreID()) }

// exchange runs two stores for tickCount ticks. A store that has failed falls silent.
func exchange(a, b *store, tickCount int) (batchCount int) {
	for range tickCount {
		a.Tick()
		b.Tick()
		for iteration := range 8 {
			if from, to := [2]*store{a, b}[iteration%2], [2]*store{b, a}[iteration%2]; from.err == nil {
				sent := from.takeSent()
				to.receive(sent)
				batchCount += len(sent)
			}
		}
	}
	return batchCount
}

// connect returns two new stores that share a region.
func connect(t *testing.T) (a, b *store) {
	a, b = boot(t, image{}), boot(t, image{})
	a.getPeerOf(b).Retain()
	b.getPeerOf(a).Retain()
	exchange(a, b, 1+heartbeatTicks)
	require.True(t, a.getPeerOf(b).IsLive() && b.getPeerOf(a).IsLive())
	a.changes, b.changes = nil, nil
	return a, b
}

func TestOnlyAnOldDiskIsRefused(t *testing.T) {
	for name, restartWitness := range map[string]func(*store) *store{
		"running witness": func(witness *store) *store { return witness },
		"witness restarted from its log": func(witness *store) *store {
			witness.sync(false)
			return boot(t, witness.getImage())
		},
		"witness restarted from its checkpoint": func(witness *store) *store {
			d := disk.New(witness.engine)
			witness.identity.WriteCheckpoint(d)
			d.Flush()
			return boot(t, image{Image: witness.engine.GetImage()})
		},
	} {
		t.Run(name, func(t *testing.T) {
			witness := boot(t, image{})
			earlierBootImage := boot(t, image{}).getImage()
			current := boot(t, earlierBootImage, witness.GetStoreID())
			sameBootImage := current.getImage()
			current.sync(true)
			exchange(current, witness, 1)
			require.NoError(t, current.err)
			witness = restartWitness(witness)

			for _, old := range []image{earlierBootImage, sameBootImage} {
				for range 3 { // restarting it again does not hide the loss
					restored := boot(t, old, witness.GetStoreID())
					exchange(restored, witness, 2*downTicks)
					require.ErrorIs(t, restored.err, ErrDiskBehind)
					require.Equal(t, current.identity.GetBootID(), witness.getPeerOf(current).heard.boot.Id, "the evidence was overwritten")
					old = restored.getImage()
				}
			}
			restarted := boot(t, current.getImage(), witness.GetStoreID())
			exchange(restarted, witness, 2*downTicks)
			require.NoError(t, restarted.err)
			require.NoError(t, witness.err)
			require.True(t, restarted.getPeerOf(witness).IsLive() && witness.getPeerOf(restarted).IsLive())
		})
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	d := disk.New(engine.NewMemory(host.NewSystem(), nil))
	d.Put(keys.StoreIdentity, &format.StoreIdentity{FormatVersion: uint32(clusterversion.Latest + 1), StoreId: 1})
	_, err := LoadIdentity(d, random.Uint64)
	require.ErrorContains(t, err, "the store requires cluster version")
}

func TestSyncInFlightIsNotReported(t *testing.T) {
	a, b := connect(t)
	a.identity.BeginSync(true)
	exchange(a, b, heartbeatTicks)
	restarted := boot(t, a.getImage(), b.GetStoreID())
	exchange(restarted, b, 1)
	require.NoError(t, restarted.err)
}

func TestIdleStoresStopSyncing(t *testing.T) {
	a, b := connect(t)
	for _, expected := range []bool{true, false} {
		for _, s := range []*store{a, b} {
			require.Equal(t, expected, s.identity.HasUnsavedPositions())
			s.sync(false)
		}
		exchange(a, b, heartbeatTicks)
	}
	a.sync(true)
	exchange(a, b, heartbeatTicks)
	require.True(t, b.identity.HasUnsavedPositions())
}

func TestSilentPeerIsSuspectAndThenDown(t *testing.T) {
	a, b := connect(t)
	p := a.getPeerOf(b)
	for tickCount := 1; tickCount < 2*downTicks; tickCount++ {
		a.Tick()
		require.Equal(t, tickCount >= suspectTicks, p.IsSuspect(), "tickCount %d", tickCount)
		require.Equal(t, tickCount < downTicks, p.IsLive(), "tickCount %d", tickCount)
	}
	require.Zero(t, p.EstimateWallClock(0))
	exchange(a, b, 2*heartbeatTicks)
	require.Equal(t, []Change{{Peer: p, HasLostLeaderships: true}, {Peer: p, HasRecovered: true}}, a.changes)
}

func TestLinkInOneDirectionIsDownForBothStores(t *testing.T) {
	a, b := connect(t)
	for range suspectTicks + downTicks {
		a.Tick()
		b.Tick()
		b.receive(a.takeSent())
		b.takeSent()
	}
	require.False(t, a.getPeerOf(b).IsLive())
	require.False(t, b.getPeerOf(a).IsLive())
}

func TestRestartIsNoticedAtOnceAndEndsTheMessagesOfTheOldBoot(t *testing.T) {
	a, b := connect(t)
	a.QueueRaftMessage(a.getPeerOf(b), &wire.RaftMessage{})
	b.QueueRaftMessage(b.getPeerOf(a), &wire.RaftMessage{})
	fromOldBoot, toOldBoot := a.takeSent(), b.takeSent()
	a = boot(t, a.getImage(), b.GetStoreID())
	exchange(a, b, 1)
	require.True(t, b.changes[0].HasLostLeaderships)
	require.True(t, b.getPeerOf(a).IsLive())

	a.receive(toOldBoot)
	b.receive(fromOldBoot)
	require.Empty(t, a.accepted)
	require.Empty(t, b.accepted)
	require.True(t, b.getPeerOf(a).IsLive())
}

func TestStartingStoreWaitsForEveryKnownStoreUntilATimeout(t *testing.T) {
	const silentStoreID = 7
	a, b := connect(t)
	a = boot(t, a.getImage(), b.GetStoreID(), silentStoreID)
	a.QueueRaftMessage(a.getPeerOf(b), &wire.RaftMessage{})
	require.Empty(t, a.takeSent()[0].RaftMessages, "b has not verified the disk")
	for tickCount := 1; tickCount <= verificationTicks; tickCount++ {
		b.QueueRaftMessage(b.getPeerOf(a), &wire.RaftMessage{})
		exchange(a, b, 1)
		require.Equal(t, tickCount == verificationTicks, a.IsDiskVerified())
	}
	require.Len(t, a.accepted, 1)
}

func TestHeartbeatsLastWhileEitherStoreRetainsTheOther(t *testing.T) {
	a, b := connect(t)
	a.getPeerOf(b).Release()
	exchange(a, b, retentionTicks+downTicks)
	require.Equal(t, 2*10, exchange(a, b, 10*heartbeatTicks))
	require.Empty(t, b.changes)

	b.getPeerOf(a).Release()
	exchange(a, b, retentionTicks+downTicks)
	require.Zero(t, exchange(a, b, retentionTicks))
}

func TestBatchForAnotherStoreIsIgnored(t *testing.T) {
	a, b := connect(t)
	b.QueueRaftMessage(b.getPeerOf(a), &wire.RaftMessage{})
	replacement := boot(t, image{})
	replacement.receive(b.takeSent())
	require.NoError(t, replacement.err)
	require.Empty(t, replacement.accepted)
	require.Empty(t, replacement.takeSent())
}

func TestBatchFromTheStoreItselfIsIgnored(t *testing.T) {
	s := boot(t, image{})
	s.receive([]*wire.PeerBatch{{FromStoreId: s.GetStoreID(), ToStoreId: s.GetStoreID(), HasJointConsensus: true}})
	require.Empty(t, s.takeSent())
}

func TestBatchFromAReleaseBeforeClusterVersionsIsIgnored(t *testing.T) {
	for _, isSupported := range []bool{false, true} {
		s := boot(t, image{})
		s.receive([]*wire.PeerBatch{{FromStoreId: 7, ToStoreId: s.GetStoreID(), HasJointConsensus: isSupported}})
		require.Equal(t, isSupported, len(s.takeSent()) > 0)
	}
}

func TestLargeMessagesLeaveInOrderAndInSeparateBatches(t *testing.T) {
	a, b := connect(t)
	var messages []*wire.RaftMessage
	for index := range uint64(6) {
		messages = append(messages, &wire.RaftMessage{Index: index, Entries: []*wire.LogEntry{{Data: make([]byte, maxBatchBytes/2)}}})
		a.QueueRaftMessage(a.getPeerOf(b), messages[index])
	}
	sent := a.takeSent()
	require.Len(t, sent, 3)
	b.receive(sent)
	require.Equal(t, messages, b.accepted)
}
