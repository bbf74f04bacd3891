package scheduler

import (
	"fmt"
	"math/rand/v2"
	"runtime"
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
	"github.com/readset/readset/internal/server/value"
)

// detachableStore stops its feed once isDetached is set, so that a benchmark can call the observer.
type detachableStore struct {
	*kvtest.Store
	isDetached atomic.Bool
	observer   atomic.Pointer[func(*kv.FeedUpdate)]
}

func (s *detachableStore) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	s.observer.Store(&observer)
	s.Store.Follow(from, func(update *kv.FeedUpdate) {
		if !s.isDetached.Load() {
			observer(update)
		}
	})
}

// BenchmarkUnreadIntent measures the cache and the scheduler for a key that no query reads. The queries read the checkpoints of
// every sixth truck, as on one server of twelve, and the keys are checkpoints of the trucks in between.
func BenchmarkUnreadIntent(b *testing.B) {
	const queryCount, truckStride, frameLength = 150_000, 6, 200
	const checkpoints, trucks, stops = 1, 2, 3
	formatKey := func(table byte, truck int) []byte {
		return value.NewString(fmt.Sprintf("T%07d", truck)).AppendKey([]byte{kv.TablePrefix, table})
	}
	h := host.NewSystem()
	store, catalog := &detachableStore{Store: kvtest.NewStore(h)}, &functiontest.Catalog{}
	catalog.SetProgram(0, functiontest.Program{"route": {Body: func(call *function.Call) (function.Outcome, error) {
		var truck int
		_, _ = fmt.Sscan(string(call.Arguments), &truck)
		_, err := call.Snapshot.Get(formatKey(trucks, truck))
		for _, table := range []byte{checkpoints, stops} {
			if prefix := formatKey(table, truck); err == nil {
				err = call.Snapshot.Scan(kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}, false, 1, func(_, _ []byte) bool { return true })
			}
		}
		return function.Outcome{Value: call.Arguments}, err
	}}})
	c, pool := cache.New(cache.Config{Host: h, Store: store}), batch.NewPool(h, runtime.GOMAXPROCS(0), store.Flush)
	s := New(Config{Host: h, Store: store, Cache: c, Catalog: catalog, Pool: pool})
	defer pool.Close()
	defer c.Close()
	defer s.Close()
	progress, random := &herdProgress{}, rand.New(rand.NewPCG(1, 2))
	progress.Add(queryCount)
	for _, index := range random.Perm(queryCount) {
		request := Request{Function: "route", Arguments: fmt.Append(nil, index*truckStride)}
		for _, err := s.Subscribe(request, &countingSink{progress: progress}); err != nil; _, err = s.Subscribe(request, &countingSink{progress: progress}) {
			time.Sleep(time.Millisecond)
		}
	}
	progress.Wait()
	store.isDetached.Store(true)
	time.Sleep(100 * time.Millisecond) // for an update in progress

	keys := make([][]byte, 1<<20)
	for index := range keys {
		truck := random.IntN(queryCount)*truckStride + 1 + random.IntN(truckStride-1)
		keys[index] = value.NewNumber(float64(index)).AppendKey(formatKey(checkpoints, truck))
	}
	observe, stamp := *store.observer.Load(), store.GetNewestStamp()
	update := kv.FeedUpdate{Frontier: c.GetFrontier()}
	for index := 0; b.Loop(); index++ {
		stamp.Timestamp++
		if update.Intents = append(update.Intents, kv.Intent{Stamp: stamp, Key: keys[index%len(keys)]}); len(update.Intents) == frameLength {
			observe(&update)
			update.Intents = update.Intents[:0]
		}
	}
}
