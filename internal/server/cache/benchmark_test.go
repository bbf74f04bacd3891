package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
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
		c.points.putEntry(newEntry(validity{1, noLimit}, []version{{key: key, value: row}}), c.hashKey(key), usedByQuery)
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
				snapshot.Begin(Options{At: kv.Stamp{Timestamp: 1}, IsQuery: true, Previous: previous, IsPreviousResolved: true})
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

// BenchmarkReset resets a span that holds none of a million cached rows.
func BenchmarkReset(b *testing.B) {
	h := host.NewSystem()
	c := New(Config{Host: h, Store: kvtest.NewStore(h)})
	defer c.Close()
	c.mutex.Lock()
	for index := range 1_000_000 {
		key := fmt.Appendf(nil, "rows/district-0001/%07d", index)
		c.points.putEntry(newEntry(validity{1, noLimit}, []version{{key: key, value: make([]byte, 200)}}), c.hashKey(key), usedByQuery)
	}
	c.mutex.Unlock()
	for b.Loop() {
		c.removeSpans([]kv.Span{{Start: []byte("a"), End: []byte("b")}}, kv.Stamp{})
	}
}

// BenchmarkFindChange checks one range against the writes above a label, at 100,000 writes a second.
func BenchmarkFindChange(b *testing.B) {
	h := host.NewSystem()
	c := New(Config{Host: h, Store: kvtest.NewStore(h)})
	defer c.Close()
	for !c.IsReady() {
		runtime.Gosched()
	}
	random, timestamp := rand.New(rand.NewPCG(1, 2)), c.GetFrontier().GetMinimum()
	formatPrefix := func() []byte { return fmt.Appendf(nil, "\x03\x07\x06T%06d\x00", random.IntN(300_000)) }
	applyWrite := func() {
		timestamp += 10
		c.applyWrites(&kv.FeedUpdate{Intents: []kv.Intent{{Stamp: kv.Stamp{Timestamp: timestamp}, Key: append(formatPrefix(), "12345678"...)}}})
	}
	for _, age := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond} {
		b.Run(fmt.Sprint("age=", age), func(b *testing.B) {
			for range 50_000 {
				applyWrite()
			}
			for b.Loop() {
				for range 10 {
					applyWrite()
				}
				prefix := formatPrefix()
				c.FindChange(NewReadSet(kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}), timestamp-kv.Timestamp(age.Microseconds()))
			}
		})
	}
}

// BenchmarkFindSegment looks up random ranges among 500,000.
func BenchmarkFindSegment(b *testing.B) {
	const segmentCount = 500_000
	tree := &segmentTree{}
	random := rand.New(rand.NewPCG(1, 2))
	formatPrefix := func(index int) []byte { return fmt.Appendf(nil, "\x03\x07\x06D%02d-T%04d\x00", index/5000, index%5000) }
	for _, index := range random.Perm(segmentCount) {
		tree.replaceRange(kv.Span{Start: formatPrefix(index), End: kv.GetPrefixEnd(formatPrefix(index))}, &draft{}, usedByQuery)
	}
	for b.Loop() {
		if tree.findSegment(formatPrefix(random.IntN(segmentCount)), false) == nil {
			b.Fatal("segment not found")
		}
	}
}

// BenchmarkFindChangeOfPoints checks 50 keys against the last second of 100,000 writes a second.
func BenchmarkFindChangeOfPoints(b *testing.B) {
	c, random := newLoggingCache(), rand.New(rand.NewPCG(1, 2))
	formatKey := func() []byte { return fmt.Appendf(nil, "stops/%09d", random.IntN(1e9)) }
	for index := range kv.Timestamp(100_000) {
		c.logWrite(formatKey(), kv.Stamp{Timestamp: index + 1}, 0)
	}
	for b.Loop() {
		var readSet ReadSet
		for range 50 {
			readSet = readSet.appendSpan(kv.Span{Start: formatKey()})
		}
		c.FindChange(readSet, 0)
	}
}
