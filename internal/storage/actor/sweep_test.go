package actor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

func TestSweepIsDueForManyOrOldWrites(t *testing.T) {
	const retention, sweptFloor = time.Second, 1_000_000
	for name, test := range map[string]struct {
		agedByteCount, recentByteCount uint64
		elapsed                        time.Duration
		isDue                          bool
	}{
		"an eighth of the bucket": {1000, 0, retention, true},
		"less":                    {999, 0, retention, false},
		"recent writes":           {1, 5000, retention, false},
		"floor held by a backup":  {1000, 0, 0, false},
		"one old write":           {1, 0, (maxSkippedSweepCount + 1) * retention, true},
		"no write":                {0, 0, (maxSkippedSweepCount + 1) * retention, false},
	} {
		bucket := &format.Bucket{
			MeasuredByteCount: 8000, UnmeasuredByteCount: test.agedByteCount + test.recentByteCount,
			AgedByteCount: test.agedByteCount, RecentByteCount: test.recentByteCount, SweptFloor: sweptFloor,
		}
		require.Equal(t, test.isDue, isSweepDue(bucket, sweptFloor+kv.Timestamp(test.elapsed.Microseconds()), retention), name)
	}
}

func TestMeasurementDividesTheLargerOfRowsAndRecords(t *testing.T) {
	d := disk.New(engine.NewMemory(host.NewSystem(), nil))
	for index := range 10 {
		mvcc.Put(d, kv.Pair{Key: fmt.Append(nil, "k", index), Value: make([]byte, 98)}, 1)
	}
	size, err := measureSpan(d.Flush(), kv.KeySpace)
	require.NoError(t, err)
	require.Equal(t, mvcc.Size{ByteCount: 1000, MiddleKey: []byte("k5")}, size)

	for index := range byte(4) {
		d.Set(keys.GetRequest([]byte{kv.RequestPrefix, index}, 1, make([]byte, keys.RequestHashLength)), make([]byte, 1000))
	}
	size, err = measureSpan(d.Flush(), kv.KeySpace)
	require.NoError(t, err)
	require.Equal(t, []byte{kv.RequestPrefix, 2}, size.MiddleKey)
	require.InEpsilon(t, 5000, size.ByteCount, 0.05)
}
