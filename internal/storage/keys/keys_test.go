package keys

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// Stored data depends on every byte here.
func TestLayoutIsFixed(t *testing.T) {
	const regionID, id, zeros = 0x0102030405060708, "\x01\x02\x03\x04\x05\x06\x07\x08", "\x00\x00\x00\x00\x00\x00\x00"
	for expected, actual := range map[string][]byte{
		"r" + id:                        GetLogState(regionID),
		"l" + id + zeros + "\x09":       GetLogEntry(regionID, 9),
		"m" + id + "a":                  GetState(regionID, AppliedState),
		"m" + id + "r":                  GetState(regionID, RegionState),
		"m" + id + "s":                  GetState(regionID, SystemState),
		"m" + id + "O" + zeros + "\x09": GetOutcomes(regionID, 9),
		"m" + id + "P" + zeros + "\x01" + zeros + "\x02\x00\x00\x00\x03": GetPrepare(regionID, kv.TransactionID{SnapshotTimestamp: 1, Nonce: 2}, 3),
		"qa\x00\xff" + zeros + "\x09hash":                                GetRequest([]byte("a\x00"), 9, []byte("hash")),
	} {
		require.Equal(t, expected, string(actual))
	}
}

func TestSnapshotOfARegionHasExactlyItsKeys(t *testing.T) {
	keyGenerator := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0x7f, 0xfe, 0xff}), 1, 3)
	regionIDs := rapid.SampledFrom([]uint64{2, 255, 256, 257})
	rapid.Check(t, func(t *rapid.T) {
		bounds := rapid.SliceOfNDistinct(keyGenerator, 2, 2, func(key []byte) string { return string(key) }).Draw(t, "bounds")
		slices.SortFunc(bounds, bytes.Compare)
		region := &wire.Region{Id: regionIDs.Draw(t, "regionID"), Start: bounds[0], End: bounds[1]}
		spans := kv.SpanSet(GetReplicatedSpans(region))
		require.Equal(t, spans, kv.NewSpanSet(slices.Clone(spans)), "they must be sorted and disjoint")

		routingKey, timeMillis := keyGenerator.Draw(t, "routingKey"), rapid.Uint64Range(0, 1<<48-1).Draw(t, "timeMillis")
		hash := rapid.SliceOfN(rapid.Byte(), RequestHashLength, RequestHashLength).Draw(t, "hash")
		key := GetRequest(routingKey, timeMillis, hash)
		require.Equal(t, region.GetSpan().Contains(routingKey), spans.Contains(key))
		decodedMillis, decodedHash := DecodeRequest(key)
		require.Equal(t, key, append(AppendRequestTime(GetRequestPrefix(key), decodedMillis), decodedHash...))
		require.Equal(t, timeMillis, decodedMillis)

		otherID := regionIDs.Draw(t, "otherID")
		require.Equal(t, otherID == region.Id, spans.Contains(GetPrepare(otherID, kv.TransactionID{}, 0)))
		require.Equal(t, otherID == region.Id, GetLogSpan(region.Id).Contains(GetLogEntry(otherID, timeMillis)))
		require.Equal(t, otherID == region.Id, GetLogStateSpan(region.Id).Contains(GetLogState(otherID)))
		require.False(t, slices.ContainsFunc([][]byte{GetLogState(otherID), GetLogEntry(otherID, 1), StoreIdentity, StorePositions, ClusterInfo}, spans.Contains))
	})
	require.Equal(t, []kv.Span{GetStateSpan(wire.SystemRegionID)}, GetReplicatedSpans(&wire.Region{Id: wire.SystemRegionID}))
}
