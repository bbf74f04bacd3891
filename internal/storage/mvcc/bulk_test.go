package mvcc

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

func TestAddedTablesAreReadAndDivided(t *testing.T) {
	store, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	const pairsPerTable, valueBytes = 100, 1000
	getKey := func(index int) []byte { return fmt.Appendf(nil, "key\x00%04d", index) }
	var pairs []kv.Pair
	for index := range 6 * pairsPerTable {
		pairs = append(pairs, kv.Pair{Key: getKey(index), Value: make([]byte, valueBytes)})
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(pairs[index].Value)
		if len(pairs)%pairsPerTable == 0 {
			require.NoError(t, AddTable(store, kv.PackPairs(pairs[len(pairs)-pairsPerTable:]), 7))
		}
	}
	read := func(timestamp kv.Timestamp, request kv.ReadRange) []kv.Pair {
		results, err := ReadAll(store, timestamp, []kv.ReadRange{request}, 1<<20)
		require.NoError(t, err)
		require.Nil(t, results[0].ResumeKey)
		return results[0].Pairs
	}
	assert.Equal(t, pairs, read(7, kv.ReadRange{Span: kv.KeySpace}))
	assert.Empty(t, read(6, kv.ReadRange{Span: kv.KeySpace}))

	parts := read(7, kv.ReadRange{Span: kv.Span{Start: getKey(50), End: getKey(550)}, PartBytes: 1.5 * pairsPerTable * valueBytes})
	require.Len(t, parts, 3)
	for index, expected := range []struct{ start, pairCount int }{{50, 250}, {300, 200}, {500, 50}} {
		byteCount, _ := binary.Uvarint(parts[index].Value)
		assert.Equal(t, getKey(expected.start), parts[index].Key)
		assert.InEpsilon(t, expected.pairCount*valueBytes, byteCount, 0.2)
	}
}
