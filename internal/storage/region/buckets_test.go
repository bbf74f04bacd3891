package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

func TestStateWithoutBucketsKeepsItsSizeAndIsSweptAgain(t *testing.T) {
	state := newState()
	state.disk.Put(keys.GetState(testRegionID, keys.AppliedState), &format.AppliedState{Index: 9, WrittenByteCount: 1000, FormatVersion: format.Version})
	state.disk.Put(keys.GetState(testRegionID, keys.RegionState), &format.RegionState{
		Region: format.NewRegion(state.Region), Floors: &format.Floors{Version: 77}, MeasuredByteCount: 5000, MeasuredAtWrittenByteCount: 600,
		SweepProgress: &format.SweepProgress{AgedByteCount: 900, SweptByteCount: 700},
	})
	state = Load(state.disk, testRegionID)
	bucket := state.Buckets[0]
	require.Equal(t, []uint64{5400, 100, 200, 77}, []uint64{state.GetByteCount(), bucket.RecentByteCount, bucket.AgedByteCount, bucket.SweptFloor})
	span, _ := state.GetNextSweep()
	require.Equal(t, state.Region.GetSpan(), span)

	state.AdvanceSweep(nil)
	state.WriteCheckpoint()
	_, isPending := Load(state.disk, testRegionID).GetNextSweep()
	require.False(t, isPending)
}

func TestMeasurementKeepsLaterWritesAndIgnoresADividedBucket(t *testing.T) {
	state := newState()
	state.countWrite([]byte("c"), 300)
	measurement := &format.BucketMeasurement{Span: format.NewSpan(state.Region.GetSpan()), ByteCount: 900, UnmeasuredByteCount: 200, DividingKey: []byte("d")}
	for range 2 {
		state.ApplyCollect(&format.Collect{BucketMeasurement: measurement})
	}
	state.countWrite([]byte("d"), 1)
	require.Len(t, state.Buckets, 2)
	require.Equal(t, []uint64{500, 501}, []uint64{state.Buckets[0].GetByteCount(), state.Buckets[1].GetByteCount()})
	require.Equal(t, []byte("d"), state.FindMiddleBucketKey())
}

func TestOnlyAMeasurementAfterTheLastSweepCounts(t *testing.T) {
	state := newState()
	measure := func(sweptFloor *uint64) {
		state.ApplyCollect(&format.Collect{BucketMeasurement: &format.BucketMeasurement{Span: format.NewSpan(state.Region.GetSpan()), SweptFloor: sweptFloor}})
	}
	require.False(t, state.MayCountSweptVersions(state.Buckets[0]))
	for _, floor := range []uint64{10, 20} {
		state.ApplyCollect(&format.Collect{Floors: &format.Floors{Version: floor}, Sweep: true})
		measure(nil)
		measure(new(floor - 10))
		require.True(t, state.MayCountSweptVersions(state.Buckets[0]))
		measure(&floor)
		require.False(t, state.MayCountSweptVersions(state.Buckets[0]))
	}
}
