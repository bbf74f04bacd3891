package disk

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

func readPairs(reader engine.Reader) map[string]string {
	pairs := map[string]string{}
	ScanReader(reader, kv.Span{Start: []byte("a"), End: []byte("z")}, func(key, value []byte) bool {
		pairs[string(key)] = string(value)
		return true
	})
	return pairs
}

// The engine always has a prefix of the writes, and only deferred writes may be missing after FlushUnlessDeferred.
func TestDeferredWritesKeepTheirOrderWithOtherWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := engine.NewMemory(host.NewSystem(), nil)
		d, written, visible, mustFlush := New(store), map[string]string{}, map[string]string{}, false
		keys, values := rapid.StringMatching("[a-d]"), rapid.StringMatching("[a-z]{1,3}")
		t.Repeat(map[string]func(*rapid.T){
			"defer": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), values.Draw(t, "value")
				d.Deferred.Set([]byte(key), []byte(value))
				written[key] = value
			},
			"set": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), values.Draw(t, "value")
				d.Set([]byte(key), []byte(value))
				written[key], mustFlush = value, true
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				if mustFlush = true; rapid.Bool().Draw(t, "isRange") {
					d.DeleteRange([]byte(key), []byte(key+"\x00"))
				} else {
					d.Delete([]byte(key))
				}
				delete(written, key)
			},
			"read": func(*rapid.T) {
				d.Flush()
				visible, mustFlush = maps.Clone(written), false
			},
			"end batch": func(*rapid.T) {
				if d.FlushUnlessDeferred(); mustFlush {
					visible, mustFlush = maps.Clone(written), false
				}
			},
			"": func(t *rapid.T) { require.Equal(t, visible, readPairs(store)) },
		})
	})
}

func TestDeferredWritesAreBounded(t *testing.T) {
	store := engine.NewMemory(host.NewSystem(), nil)
	d := New(store)
	for _, key := range []string{"c", "b"} {
		require.Empty(t, readPairs(store))
		d.Deferred.Set([]byte(key), make([]byte, maxDeferredBytes/2))
		d.FlushUnlessDeferred()
	}
	require.Len(t, readPairs(store), 2)
}

func TestManySmallDeferredWritesAreFlushed(t *testing.T) {
	store := engine.NewMemory(host.NewSystem(), nil)
	d := New(store)
	for index := range maxDeferredPairCount {
		require.Empty(t, readPairs(store))
		d.Deferred.Set([]byte{'a', byte(index >> 8), byte(index)}, []byte("v"))
		d.FlushUnlessDeferred()
	}
	require.Len(t, readPairs(store), maxDeferredPairCount)
}

func TestOnlyDeferredWritesAheadOfAllOthersAreDivided(t *testing.T) {
	for hasEarlierWrite, expectedCount := range map[bool]int{false: 2 * maxBatchPairCount, true: 0} {
		store := engine.NewMemory(host.NewSystem(), nil)
		d := New(store)
		if hasEarlierWrite {
			d.Set([]byte("b"), []byte("v"))
		}
		for index := range 2*maxBatchPairCount + 1 {
			d.Deferred.Set([]byte{'a', byte(index >> 8), byte(index)}, []byte("v"))
		}
		d.Set([]byte("c"), []byte("v"))
		require.Len(t, readPairs(store), expectedCount)
		require.Contains(t, readPairs(d.Flush()), "c")
	}
}
