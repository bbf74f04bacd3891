package cache

import (
	"testing"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
)

// promptStore answers each TryRead before it returns, and then reports the call.
type promptStore struct {
	*kvtest.Store
	answered chan struct{}
}

func (s promptStore) TryRead(_ kv.Stamp, ranges []kv.ReadRange, _ time.Duration, done kv.ReadCallback) {
	for index := range ranges {
		done([]int{index}, make([]kv.ReadResult, 1))
		s.answered <- struct{}{}
	}
}

// The test holds the cache's mutex, as the feed does for a third of the time on a large cluster.
func TestLoadsAreSentWhileAnAnswerWaitsForTheCache(t *testing.T) {
	const loadCount = 3
	h := host.NewSystem()
	store := promptStore{kvtest.NewStore(h), make(chan struct{}, loadCount)}
	c, pool := New(Config{Host: h, Store: store}), batch.NewPool(h, 2, store.Flush)
	defer c.Close()
	defer pool.Close()
	loader, continued := c.NewLoader(pool), make(chan struct{}, loadCount)
	continuation := batch.RoutedJob{Job: batch.JobFunc(func(*batch.Worker) { continued <- struct{}{} })}
	awaitSignal := func(signals chan struct{}, description string) {
		select {
		case <-signals:
		case <-time.After(time.Minute):
			t.Errorf("no load was %s", description)
		}
	}
	c.mutex.Lock()
	for index := range loadCount {
		loader.Start(&Load{Continuation: continuation, ranges: newPointRanges([][]byte{formatKey(index)})})
		awaitSignal(store.answered, "sent")
	}
	c.mutex.Unlock()
	for range loadCount {
		awaitSignal(continued, "continued")
	}
}
