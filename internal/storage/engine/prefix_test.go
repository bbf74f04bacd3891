package engine

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The database is opened in turn with filters of whole keys, as earlier releases wrote them, and with filters of prefixes.
func TestPrefixSeeksFindEveryVersionInTablesOfBothKinds(t *testing.T) {
	const keyCount = 300
	fileSystem, random, expected := vfs.NewMem(), rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	getBound := func(index int) string { return "d" + strings.ReplaceAll(fmt.Sprint(index), "0", "\x00\xff") }
	for round := range 12 {
		options := &pebble.Options{FS: fileSystem, FormatMajorVersion: pebble.FormatTableFormatV6, Logger: pebbleLogger{slog.New(slog.DiscardHandler)}}
		options.Levels[0].FilterPolicy, options.Levels[0].BlockSize, options.TargetFileSizes[0] = bloom.FilterPolicy(10), 128, 2048
		hasPrefixes := round%2 == 1
		if hasPrefixes {
			usePrefixFilters(options)
		}
		db, err := pebble.Open("store", options)
		require.NoError(t, err)
		for range 200 {
			key := getBound(random.IntN(keyCount)) + "\x00\x01" + string([]byte{byte(random.IntN(3)), byte(random.IntN(3))})
			expected[key] = true
			require.NoError(t, db.Set([]byte(key), []byte(key), nil))
		}
		deleted := getBound(random.IntN(keyCount))
		maps.DeleteFunc(expected, func(key string, _ bool) bool { return strings.HasPrefix(key, deleted) })
		require.NoError(t, db.DeleteRange([]byte(deleted), []byte(deleted+"\xff"), nil))
		require.NoError(t, db.Flush())

		reader := pebbleReader{reader: db}
		for key := range expected {
			value, err := reader.Get([]byte(key))
			require.NoError(t, err)
			require.Equal(t, key, string(value))
		}
		if hasPrefixes {
			iterator, err := reader.NewIterator(nil, nil)
			require.NoError(t, err)
			actual := map[string]bool{}
			for _, index := range random.Perm(2 * keyCount) {
				bound := getBound(index)
				iterator.SetBounds([]byte(bound), []byte(bound+"\x00\x02"))
				for isValid := iterator.SeekPrefixGE([]byte(bound + "\x00\x01\x00")); isValid; isValid = iterator.Next() {
					actual[string(iterator.Key())] = true
				}
			}
			require.NoError(t, iterator.Close())
			require.Equal(t, expected, actual)
		}
		require.NoError(t, db.Close())
	}
}
