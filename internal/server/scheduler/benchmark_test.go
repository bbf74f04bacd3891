package scheduler

import (
	"bytes"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// herdProgress counts the sinks that have no label above timestamp yet.
type herdProgress struct {
	sync.WaitGroup
	timestamp atomic.Uint64
}

type countingSink struct {
	progress *herdProgress
	label    kv.Timestamp
}

func (c *countingSink) DeliverResult(_ *Result, label kv.Timestamp, _ time.Duration) {
	if timestamp := c.progress.timestamp.Load(); c.label <= timestamp && label > timestamp {
		c.progress.Done()
	}
	c.label = label
}

func (*countingSink) DeliverStale(string)                {}
func (*countingSink) DeliverError(*function.Error, bool) {}

// BenchmarkHerd measures the cache and the scheduler alone: one commit re-runs 50,000 queries, each
// of which reads a board of 25 rows through an index, their 25 parents and one row of its own.
func BenchmarkHerd(b *testing.B) {
	const queryCount, boardSize = 50_000, 25
	for _, movesReadSet := range []bool{false, true} {
		b.Run(fmt.Sprint("movesReadSet=", movesReadSet), func(b *testing.B) {
			h := host.NewSystem()
			store := kvtest.NewStore(h)
			formatKey := func(table string, index int) []byte { return fmt.Appendf(nil, "%s/district-0001/%06d", table, index) }
			row := bytes.Repeat([]byte("r"), 200)
			var rowKeys, parentKeys [][]byte
			for index := range 2 * boardSize {
				rowKeys, parentKeys = append(rowKeys, formatKey("row", index)), append(parentKeys, formatKey("parent", index))
				store.Write(kv.Pair{Key: formatKey("index", index), Value: []byte{byte(index)}},
					kv.Pair{Key: rowKeys[index], Value: row}, kv.Pair{Key: parentKeys[index], Value: row})
			}
			board := kv.Span{Start: []byte("index/"), End: []byte("index0")}
			catalog := &functiontest.Catalog{}
			catalog.SetProgram(0, functiontest.Program{"board": {Body: func(call *function.Call) (function.Outcome, error) {
				first, count := 0, 0
				_ = call.Snapshot.Scan(board, false, boardSize, func(_, value []byte) bool {
					first = int(value[0]) - count
					count++
					return count < boardSize
				})
				_, _ = call.Snapshot.Get(call.Arguments)
				for _, keys := range [][][]byte{rowKeys[first : first+count], parentKeys[first : first+count]} {
					_ = call.Snapshot.Prefetch(keys)
					for _, key := range keys {
						_, _ = call.Snapshot.Get(key)
					}
				}
				return function.Outcome{Value: row}, nil
			}}})
			c := cache.New(cache.Config{Host: h, Store: store})
			defer c.Close()
			s := New(Config{Host: h, Store: store, Cache: c, Catalog: catalog, Pool: batch.NewPool(h, runtime.GOMAXPROCS(0), store.Flush)})
			defer s.Close()
			progress := &herdProgress{}
			progress.Add(queryCount)
			for index := 0; index < queryCount; index++ {
				if _, err := s.Subscribe(Request{Function: "board", Arguments: fmt.Append(nil, index)}, &countingSink{progress: progress}); err != nil {
					index--
					time.Sleep(time.Millisecond)
				}
			}
			progress.Wait()

			write := kv.Pair{Key: rowKeys[1], Value: row}
			for isPresent := true; b.Loop(); isPresent = !isPresent {
				if movesReadSet {
					if write = (kv.Pair{Key: formatKey("index", 0)}); !isPresent {
						write.Value = []byte{0}
					}
				}
				progress.timestamp.Store(store.GetNewestStamp().Timestamp)
				progress.Add(queryCount)
				store.Write(write)
				progress.Wait()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*queryCount), "ns/rerun")
		})
	}
}
