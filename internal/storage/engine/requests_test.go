package engine

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The database is opened in turn without the property of request times, as earlier releases wrote it, and with it.
func TestGetFindsExactlyTheLiveRequestsInTablesOfBothKinds(t *testing.T) {
	const minMillis = 6 // of a restricted iterator
	var keys []string
	for home := range byte(8) {
		for _, timeMillis := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 1 << 40, math.MaxUint64 - 1, math.MaxUint64} {
			for hash := range byte(4) {
				keys = append(keys, string(append(binary.BigEndian.AppendUint64([]byte{'q', home}, timeMillis), slices.Repeat([]byte{hash}, 16)...)))
			}
		}
	}
	fileSystem, random, expected := vfs.NewMem(), rand.New(rand.NewPCG(1, 1)), map[string]string{}
	for round := range 30 {
		options := buildPebbleOptions(fileSystem, pebbleLogger{slog.New(slog.DiscardHandler)}, 1<<20)
		options.Levels[0].BlockSize, options.TargetFileSizes[0], options.MemTableSize = 128, 2048, 1<<20
		if round%3 == 0 {
			options.BlockPropertyCollectors = options.BlockPropertyCollectors[:1]
		}
		db, err := pebble.Open("store", options)
		require.NoError(t, err)
		for range 1 + random.IntN(60) {
			key, value := keys[random.IntN(len(keys))], string(rune('a'+round))
			if random.IntN(3) == 0 {
				delete(expected, key)
				require.NoError(t, db.Delete([]byte(key), nil))
			} else {
				expected[key] = value
				require.NoError(t, db.Set([]byte(key), []byte(value), nil))
			}
		}
		first := random.IntN(len(keys) - 10)
		maps.DeleteFunc(expected, func(key, _ string) bool { return key >= keys[first] && key < keys[first+10] })
		require.NoError(t, errors.Join(db.DeleteRange([]byte(keys[first]), []byte(keys[first+10]), nil), db.Flush()))
		for _, key := range keys {
			value, err := pebbleReader{reader: db}.Get([]byte(key))
			require.NoError(t, err)
			require.Equal(t, expected[key], string(value), "round %d, key %q", round, key)
		}
		iterator, err := pebbleReader{reader: db}.RestrictRequestTimes(minMillis).NewIterator(nil, nil)
		require.NoError(t, err)
		actual := map[string]string{}
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			actual[string(iterator.Key())] = string(iterator.Value())
		}
		for _, key := range keys {
			if getRequestTimes([]byte(key)).Lower >= minMillis {
				require.Equal(t, expected[key], actual[key], "round %d, key %q", round, key)
			}
		}
		require.NoError(t, errors.Join(iterator.Close(), db.Close()))
	}
}
