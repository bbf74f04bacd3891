package cache

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/kv/kvtest"
)

// BenchmarkJoin reads 50 random rows of 200 bytes from a cache that far exceeds the processor's.
func BenchmarkJoin(b *testing.B) {
	const rowCount, joinSize = 1_000_000, 50
	h := host.NewSystem()
	c := New(Config{Host: h, Store: kvtest.NewStore(h)})
	defer c.Close()
	row, template := bytes.Repeat([]byte("r"), 200), []byte("rows/district-0001/...")
	setKey := func(key []byte, index int) []byte {
		copy(key[len(key)-3:], []byte{byte(index >> 16), byte(index >> 8), byte(index)})
		return key
	}
	c.mutex.Lock()
	for index := range rowCount {
		key := setKey(template, index)
		c.points.putEntry(newEntry(1, []version{{key: key, value: row}}), c.hashKey(key), usedByQuery)
	}
	c.mutex.Unlock()
	keys := make([][]byte, joinSize)
	for index := range keys {
		keys[index] = bytes.Clone(template)
	}
	snapshot, random := c.NewSnapshot(), rand.New(rand.NewPCG(1, 2))
	for _, mode := range []string{"firstRun", "rerun", "prefetch"} {
		b.Run(mode, func(b *testing.B) {
			var previous ReadSet
			for b.Loop() {
				previous = previous[:0]
				for _, key := range keys {
					if setKey(key, random.IntN(rowCount)); mode == "rerun" {
						previous = previous.appendSpan(kv.Span{Start: key})
					}
				}
				snapshot.Begin(Options{At: kv.Stamp{Timestamp: 1}, IsQuery: true, Previous: previous})
				if mode == "prefetch" {
					_ = snapshot.Prefetch(keys)
				}
				for _, key := range keys {
					if value, err := snapshot.Get(key); !bytes.Equal(value, row) {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
