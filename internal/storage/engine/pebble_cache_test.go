package engine

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBlockCacheShrinksAndGrowsAgain(t *testing.T) {
	const rowCount, rowBytes = 4096, 4096
	blocks := newBlockCache(2*memoryTableBytes + 2*rowCount*rowBytes)
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Cache: blocks.cache, MemTableSize: memoryTableBytes})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()); require.NoError(t, blocks.close()) }()
	for index := range uint32(rowCount) {
		require.NoError(t, db.Set(binary.BigEndian.AppendUint32(nil, index), make([]byte, rowBytes), pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	readAll := func() (cachedBytes int) {
		iterator, err := db.NewIter(nil)
		require.NoError(t, err)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			require.Len(t, iterator.Value(), rowBytes)
		}
		require.NoError(t, iterator.Close())
		return blocks.GetUsedBytes()
	}
	require.Greater(t, readAll(), rowCount*rowBytes/2)
	blocks.SetLimitBytes(-2 * memoryTableBytes) // whatever the memory tables take
	require.Zero(t, readAll())
	blocks.SetLimitBytes(blocks.capacityBytes)
	require.Greater(t, readAll(), rowCount*rowBytes/2)
}
