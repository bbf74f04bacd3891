package snapshot

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/keys"
)

func newResumableChunk(firstLogIndex, index uint64) *wire.SnapshotChunk {
	return &wire.SnapshotChunk{
		RegionId: regionID, TransferId: 1, Sequence: 1, Region: descriptor, IsResumable: true,
		FirstLogIndex: firstLogIndex, Message: &wire.RaftMessage{Index: index},
	}
}

func loadPartial(store engine.Engine) *Partial {
	partial := NewPartial(disk.New(store), regionID)
	partial.Load()
	return &partial
}

// transferChunks sends up to chunkCount chunks of a snapshot at index. It returns the index that it has installed, or 0.
func transferChunks(t *testing.T, source engine.Engine, target Target, index uint64, chunkCount int) (installedIndex uint64) {
	limits, first := newLimits(1<<20), newResumableChunk(1, index)
	sender := newSender(limits, source)
	sender.Open = func() (engine.Engine, *wire.SnapshotChunk) { return source, first }
	defer sender.Close()
	target.Partial, target.ReplaceRows = loadPartial(target.Engine), func(commit func()) { commit() }
	receiver := NewReceiver(limits, target, first)
	defer receiver.Close()
	for chunkIndex := range chunkCount {
		for now := time.Duration(chunkIndex) * time.Second; len(sender.chunks) == chunkIndex; {
			sender.Advance(now)
		}
		chunk := sender.chunks[chunkIndex]
		isNext, _ := receiver.Receive(chunk)
		require.True(t, isNext)
		target.Partial.disk.Flush()
		if sender.ReceiveAck(&wire.SnapshotAck{TransferId: 1, Sequence: chunk.Sequence, Resumption: receiver.Resumption}) {
			receiver.Install(logState)
			return receiver.First.Message.Index
		}
	}
	return 0
}

func TestResumedTransfersReplaceExactlyTheRegion(t *testing.T) {
	pebbleEngine, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{})
	require.NoError(t, err)
	defer func() { require.NoError(t, pebbleEngine.Close()) }()
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		source := writeRegion(writeRegion(newEngine(), regionID, "new", 30, "b", "c"), regionID+1, "unrelated", 3, "a", "m")
		target := Target{Engine: newEngine(), Replaced: &wire.Region{Id: regionID, Start: []byte("b"), End: []byte("t")}}
		if seed == 0 {
			target.Engine = pebbleEngine
		}
		expected := listPairs(writeRegion(target.Engine, regionID+1, "neighbor", 3, "a", "t"), kv.KeySpace)
		maps.Copy(expected, listPairs(source, keys.GetReplicatedSpans(descriptor)...))
		encoded, err := logState.MarshalVT()
		require.NoError(t, err)
		expected[string(keys.GetLogState(regionID))] = string(encoded)
		require.NoError(t, writeRegion(target.Engine, regionID, "outdated", 3, "b", "k", "p").Sync())

		const firstIndex = 50
		installedIndex := transferChunks(t, source, target, firstIndex, 8)
		for index := uint64(firstIndex + 1); installedIndex == 0; index++ {
			require.Less(t, index, uint64(500), "the transfers make no progress")
			if memory, isMemory := target.Engine.(*engine.Memory); isMemory {
				target.Engine = engine.NewMemory(host.NewSystem(), memory.Crash())
			}
			installedIndex = transferChunks(t, source, target, index, random.IntN(10))
		}
		require.EqualValues(t, firstIndex, installedIndex)
		require.Equal(t, expected, listPairs(target.Engine, kv.KeySpace))
	}
}

func TestOnlyASenderWithTheLogAndAllKeysResumes(t *testing.T) {
	store := newEngine()
	require.False(t, loadPartial(store).CanResume(newResumableChunk(1, 50)))
	require.Zero(t, transferChunks(t, writeRegion(newEngine(), regionID, "new", 30, "b"), Target{Engine: store}, 50, 8))
	partial := loadPartial(store)
	require.True(t, partial.CanResume(newResumableChunk(51, 50)))
	require.False(t, partial.CanResume(newResumableChunk(52, 60)), "the log lacks entry 51")
	require.False(t, partial.CanResume(newResumableChunk(1, 49)), "the rows lack entry 50")
	afterSplit := newResumableChunk(1, 60)
	afterSplit.Region = &wire.Region{Id: regionID, Start: []byte("b"), End: []byte("c")}
	require.False(t, partial.CanResume(afterSplit))

	first := newResumableChunk(1, 60)
	receiver := NewReceiver(newLimits(1), Target{Engine: store, Partial: partial}, first)
	defer receiver.Close()
	receiver.Receive(first)
	_, isRefused := receiver.Receive(&wire.SnapshotChunk{Sequence: 2, Resumption: &wire.SnapshotResumption{Index: 50, EngineKey: []byte("q")}})
	require.True(t, isRefused, "the sender would skip rows")
}
