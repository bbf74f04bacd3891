package cache

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// putTestPoint puts every key in shard 0.
func putTestPoint(table *pointTable, index, valueBytes int) {
	key, hash := getTestPoint(index)
	table.putEntry(newEntry(validity{1, noLimit}, []version{{key: key, value: bytes.Repeat([]byte{byte(index)}, valueBytes)}}), hash, usedByQuery)
}

func getTestPoint(index int) (key []byte, hash uint64) {
	return fmt.Appendf(nil, "key %d", index), uint64(index) * 7919 << 32
}

func TestPackingKeepsEveryValueForConcurrentReaders(t *testing.T) {
	const pointCount = 500
	getValueBytes := func(index int) int { return 1 + index*7 } // the last are too large to be packed
	var table pointTable
	for index := range pointCount {
		putTestPoint(&table, index, getValueBytes(index))
	}
	checkValues := func() {
		for index := range pointCount {
			_, e := table.findSlot(getTestPoint(index))
			assert.Equal(t, bytes.Repeat([]byte{byte(index)}, getValueBytes(index)), e.getValue(0))
		}
	}
	var readers sync.WaitGroup
	readers.Go(checkValues)
	for range 10 {
		table.packShard(0)
	}
	readers.Wait()
	checkValues()
	require.Less(t, table.blocks[0].byteCount, table.byteCount/2)
}

func TestShardIsPackedAgainWhenAQuarterOfItsBlockIsUnused(t *testing.T) {
	const pointCount = 1000
	var table pointTable
	for index := range pointCount {
		putTestPoint(&table, index, 200)
	}
	removedCount := 0
	for _, isDue := table.findShardToPack(); isDue; _, isDue = table.findShardToPack() {
		table.packShard(0)
	}
	require.Equal(t, table.byteCount, table.blocks[0].byteCount)
	for ; !table.blocks[0].needsPacking(); removedCount++ {
		table.removeKey(getTestPoint(removedCount))
	}
	require.InDelta(t, pointCount/blockChangeDivisor, removedCount, 5)
	table.packShard(0)
	require.Equal(t, table.byteCount, table.blocks[0].byteCount)
}
