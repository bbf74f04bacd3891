package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

// BenchmarkPointReadBeyondTheCache reads 2 million rows, which were inserted for many trucks in the order of time.
func BenchmarkPointReadBeyondTheCache(b *testing.B) {
	const truckCount, rowsPerTruck = 20_000, 100
	store, err := engine.OpenPebble(b.TempDir(), engine.PebbleOptions{BlockCacheBytes: 96 << 20})
	require.NoError(b, err)
	defer store.Close()
	getKey := func(truck, time int) []byte { return fmt.Appendf(nil, "truck%06d/%08d", truck, time) }
	batch, random, value := store.NewBatch(), rand.NewChaCha8([32]byte{}), make([]byte, 200)
	for time := range rowsPerTruck {
		for truck := range truckCount {
			_, _ = random.Read(value) // cannot fail
			Put(batch, kv.Pair{Key: getKey(truck, time), Value: value}, 1)
		}
		require.NoError(b, batch.Commit())
	}
	for _, isPresent := range []bool{true, false} {
		b.Run(fmt.Sprint("isPresent=", isPresent), func(b *testing.B) {
			for b.Loop() {
				time := rowsPerTruck
				if isPresent {
					time = rand.IntN(rowsPerTruck)
				}
				hasValue, err := HasValue(store, kv.PackedSpans(nil).Append(kv.Span{Start: getKey(rand.IntN(truckCount), time)}))
				require.NoError(b, err)
				require.Equal(b, isPresent, hasValue)
			}
		})
	}
}
