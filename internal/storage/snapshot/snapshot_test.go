package snapshot

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

const (
	regionID   = 7
	chunkBytes = 100
)

var (
	descriptor = &wire.Region{Id: regionID, Start: []byte("b"), End: []byte("m")}
	logState   = &format.LogState{ReplicaId: 2, TruncatedIndex: 50}
)

func newLimits(bytesPerSecond int) *Limits {
	return &Limits{ChunkBytes: chunkBytes, BytesPerSecond: bytesPerSecond, PieceBytes: 3 * chunkBytes}
}

func newEngine() *engine.Memory { return engine.NewMemory(host.NewSystem(), nil) }

// writeRegion gives a region its state, a log, and rowCount rows and request records after each prefix.
func writeRegion(store engine.Engine, regionID uint64, value string, rowCount int, prefixes ...string) engine.Engine {
	d := disk.New(store)
	for _, key := range [][]byte{keys.GetState(regionID, keys.RegionState), keys.GetOutcomes(regionID, uint64(len(value))), keys.GetLogEntry(regionID, 1), keys.GetLogState(regionID)} {
		d.Set(key, []byte(value))
	}
	for _, prefix := range prefixes {
		for index := range rowCount {
			mvcc.Put(d, kv.Pair{Key: fmt.Append(nil, prefix, value, index), Value: []byte(value)}, 1)
			d.Set(keys.GetRequest([]byte(prefix), uint64(index), []byte(value)), []byte(value))
		}
	}
	return d.Flush()
}

func listPairs(reader engine.Reader, spans ...kv.Span) map[string]string {
	pairs := map[string]string{}
	for _, span := range spans {
		disk.ScanReader(reader, span, func(key, value []byte) bool {
			pairs[string(key)] = string(value)
			return true
		})
	}
	return pairs
}

// testSender collects the chunks of a Sender.
type testSender struct {
	Sender
	chunks []*wire.SnapshotChunk
}

func newSender(limits *Limits, source engine.Engine) *testSender {
	s := &testSender{Sender: Sender{Limits: limits, MaxCommitTimestamp: 1}}
	s.Open = func() (engine.Engine, *wire.SnapshotChunk) {
		return source, &wire.SnapshotChunk{RegionId: regionID, TransferId: 1, Sequence: 1, Region: descriptor}
	}
	s.StartRead = func(read func() error, onDone func()) {
		disk.Check(read())
		onDone()
	}
	s.Send = func(chunk *wire.SnapshotChunk) { s.chunks = append(s.chunks, chunk) }
	return s
}

func (s *testSender) acknowledgeLast() (hasEnded bool) {
	return s.ReceiveAck(&wire.SnapshotAck{TransferId: 1, Sequence: s.chunks[len(s.chunks)-1].Sequence})
}

// Any chunk that was ever sent may arrive, again and again, while the source goes on changing.
func TestTransferReplacesExactlyTheRegionInOneDurableStep(t *testing.T) {
	for name, test := range map[string]struct {
		replaced    *wire.Region
		oldPrefixes []string
		rowCount    int
	}{
		"empty replica, one batch":    {nil, nil, 3},
		"empty replica, ingestion":    {nil, nil, 100},
		"rows without a region":       {nil, []string{"b", "k"}, 3},
		"old state":                   {descriptor, []string{"b", "k"}, 3},
		"old state from before split": {&wire.Region{Id: regionID, Start: []byte("b"), End: []byte("t")}, []string{"k", "p"}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			random, limits := rand.New(rand.NewPCG(1, 1)), newLimits(1<<20)
			source := writeRegion(writeRegion(newEngine(), regionID, "new", test.rowCount, "b", "c"), regionID+1, "unrelated", 3, "a", "m")
			target := newEngine()
			expected := listPairs(writeRegion(target, regionID+1, "neighbor", 3, "a", "t"), kv.KeySpace)
			maps.Copy(expected, listPairs(source, keys.GetReplicatedSpans(descriptor)...))
			encoded, err := logState.MarshalVT()
			require.NoError(t, err)
			expected[string(keys.GetLogState(regionID))] = string(encoded)
			if test.oldPrefixes != nil {
				writeRegion(target, regionID, "outdated", 3, test.oldPrefixes...)
			}
			before, sender := listPairs(target, kv.KeySpace), newSender(limits, source)
			sender.Advance(0)
			receiver := NewReceiver(limits, Target{Engine: target, Replaced: test.replaced}, sender.chunks[0])
			for now, hasEnded := time.Duration(0), false; !hasEnded; now += 100 * time.Millisecond {
				writeRegion(source, regionID, "later", 1, "l")
				chunk := sender.chunks[max(0, len(sender.chunks)-1-random.IntN(3))]
				require.Less(t, len(chunk.Pairs), 2*chunkBytes)
				isNext, isRefused := receiver.Receive(chunk)
				if require.False(t, isRefused); isNext && chunk.IsLast {
					require.Equal(t, before, listPairs(target, kv.KeySpace))
					receiver.Install(logState)
				}
				if hasEnded = random.IntN(3) > 0 && sender.ReceiveAck(&wire.SnapshotAck{TransferId: 1, Sequence: chunk.Sequence}); !hasEnded {
					_, isAlive := sender.Advance(now)
					require.True(t, isAlive)
				}
			}
			receiver.Close()
			for range 20 { // a crash keeps some unsynced batches at random
				require.Equal(t, expected, listPairs(engine.NewMemory(host.NewSystem(), target.Crash()), kv.KeySpace))
			}
		})
	}
}

func TestUnacknowledgedChunkIsRepeatedUntilTheTimeout(t *testing.T) {
	sender, now := newSender(newLimits(1<<20), newEngine()), time.Duration(0)
	for wakeTime, isAlive := sender.Advance(now); isAlive; wakeTime, isAlive = sender.Advance(now) {
		require.False(t, sender.ReceiveAck(&wire.SnapshotAck{TransferId: 2, Sequence: 1, IsRefused: true}))
		require.False(t, sender.ReceiveAck(&wire.SnapshotAck{TransferId: 1, Sequence: 2, IsRefused: true}))
		now = wakeTime
	}
	require.Equal(t, Timeout+resendInterval, now)
	require.Len(t, sender.chunks, int(Timeout/resendInterval)+1)
	require.True(t, sender.ReceiveAck(&wire.SnapshotAck{TransferId: 1, Sequence: 1, IsRefused: true}))
}

func TestTransfersShareTheRateAndOutlastNoTimeout(t *testing.T) {
	source := writeRegion(newEngine(), regionID, strings.Repeat("v", 20), 50, "c")
	for _, bytesPerSecond := range []int{chunkBytes / 20, 20 * chunkBytes} {
		limits, wakeTimes, sendTimes := newLimits(bytesPerSecond), map[*testSender]time.Duration{}, map[*testSender]time.Duration{}
		senders, byteCount, endTimes := []*testSender{newSender(limits, source), newSender(limits, source), newSender(limits, source)}, 0, []float64{}
		for now := time.Duration(0); len(endTimes) < len(senders); now += 25 * time.Millisecond {
			for _, s := range senders {
				for now >= wakeTimes[s] {
					chunkCount := len(s.chunks)
					if wakeTimes[s], _ = s.Advance(now); len(s.chunks) == chunkCount {
						continue
					}
					require.Less(t, now-sendTimes[s], Timeout, "the recipient would have given up")
					byteCount, sendTimes[s], wakeTimes[s] = byteCount+len(s.chunks[chunkCount].Pairs), now, now
					if s.acknowledgeLast() {
						endTimes, wakeTimes[s] = append(endTimes, now.Seconds()), host.Forever
					}
				}
			}
		}
		for _, endTime := range endTimes {
			require.InEpsilon(t, float64(byteCount)/float64(bytesPerSecond), endTime, 0.05)
		}
	}
}

func TestTransfersAreLimitedInEachDirection(t *testing.T) {
	limits, store, first := newLimits(1<<20), newEngine(), &wire.SnapshotChunk{RegionId: regionID, Region: descriptor}
	var senders []*testSender
	var receivers []*Receiver
	for index := range maxTransferCount + 2 {
		senders, receivers = append(senders, newSender(limits, store)), append(receivers, NewReceiver(limits, Target{Engine: store}, first))
		senders[index].Advance(0)
		require.Equal(t, index < maxTransferCount, len(senders[index].chunks) > 0)
		require.Equal(t, index < maxTransferCount, receivers[index] != nil)
	}
	waiting := senders[maxTransferCount]
	senders[maxTransferCount+1].Close() // which had no share
	_, isAlive := waiting.Advance(2 * Timeout)
	require.True(t, isAlive && len(waiting.chunks) == 0)

	senders[0].Close()
	receivers[0].Close()
	waiting.Advance(2 * Timeout)
	require.Len(t, waiting.chunks, 1)
	require.NotNil(t, NewReceiver(limits, Target{Engine: store}, first))
}

func TestEarlyOrMalformedChunkIsRefused(t *testing.T) {
	pack := func(keys ...[]byte) (pairs kv.PackedPairs) {
		for _, key := range keys {
			pairs = pairs.Append(kv.Pair{Key: key, Value: []byte("v")})
		}
		return pairs
	}
	rowKey, stateKey := mvcc.AppendBound(nil, []byte("c")), keys.GetState(regionID, keys.RegionState)
	for name, chunk := range map[string]*wire.SnapshotChunk{
		"early":                   {Sequence: 3, Pairs: pack(stateKey)},
		"truncated":               {Sequence: 2, Pairs: pack(stateKey)[:5]},
		"repeated key":            {Sequence: 2, Pairs: pack(rowKey)},
		"row of another region":   {Sequence: 2, Pairs: pack(mvcc.AppendBound(nil, descriptor.End))},
		"state of another region": {Sequence: 2, Pairs: pack(keys.GetState(regionID+1, keys.RegionState))},
		"key of the store":        {Sequence: 2, Pairs: pack(keys.StoreIdentity)},
		"last without a state":    {Sequence: 2, IsLast: true},
	} {
		first := &wire.SnapshotChunk{RegionId: regionID, Sequence: 1, Region: descriptor, Pairs: pack(rowKey)}
		receiver := NewReceiver(newLimits(1), Target{Engine: newEngine()}, first)
		isNext, _ := receiver.Receive(first)
		require.True(t, isNext)
		isNext, isRefused := receiver.Receive(chunk)
		require.True(t, !isNext && isRefused, name)
	}
}
