package mutation

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/testing/knownissue"
)

// measureGoodput returns the commits per second of writers of one row, on three servers that share one core.
func measureGoodput(t *testing.T, writerCount int) int64 {
	const warmupTime, measuredSeconds = 10 * time.Second, 10
	var commitCount atomic.Int64
	runFixture(t, func(_ *testing.T, f *fixture) {
		core := make(chan struct{}, 1)
		f.catalog.SetProgram(0, newSlowProgram(func(*function.Call) {
			core <- struct{}{}
			time.Sleep(15 * time.Millisecond)
			<-core
		}))
		h, servers := f.transactor.host, []*Executor{f.Executor}
		for range 2 {
			c, pool := cache.New(cache.Config{Host: h, Store: f.store}), batch.NewPool(h, 2, f.store.Flush)
			defer c.Close()
			defer pool.Close()
			servers = append(servers, NewExecutor(NewTransactor(Config{Host: h, Store: f.store, Cache: c}), &f.catalog, pool))
		}
		startTime := time.Now().Add(warmupTime)
		endTime := startTime.Add(measuredSeconds * time.Second)
		var writers sync.WaitGroup
		for index := range writerCount {
			writers.Go(func() {
				for flow := (&batch.Flow{IsNewWork: true}); time.Now().Before(endTime); {
					request := newRequest("slow", "hot")
					request.Flow = flow
					if _, err := servers[index%len(servers)].Execute(request, testTimeout); err != nil {
						time.Sleep(500 * time.Millisecond)
					} else if now := time.Now(); now.After(startTime) && now.Before(endTime) {
						commitCount.Add(1)
					}
				}
			})
		}
		writers.Wait()
		time.Sleep(time.Minute) // lets every task end
	})
	return commitCount.Load() / measuredSeconds
}

func TestKnownIssueSlowWritersOfOneRowLoseGoodput(t *testing.T) {
	var violation error
	if capacity, goodput := measureGoodput(t, 1), measureGoodput(t, 600); 100*goodput < 85*capacity {
		violation = fmt.Errorf("600 writers commit %d times a second, and one writer %d times", goodput, capacity)
	}
	knownissue.ExpectFailure(t, violation)
}
