package mutation

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// grantReservations makes the store treat all reservations as those of one row, by the rules of a region's leader: they are granted
// from the oldest, refused after 500 ms, and exclude younger commits until they expire or their transaction commits.
func (f *fixture) grantReservations() {
	var mutex sync.Mutex
	expiryTimes := map[kv.Priority]time.Time{}
	hasOlder := func(priority kv.Priority) bool {
		mutex.Lock()
		defer mutex.Unlock()
		for other, expiryTime := range expiryTimes {
			if other.IsOlder(priority) && time.Now().Before(expiryTime) {
				return true
			}
		}
		return false
	}
	setDuration := func(priority kv.Priority, duration time.Duration) {
		mutex.Lock()
		defer mutex.Unlock()
		delete(expiryTimes, priority)
		if duration > 0 {
			expiryTimes[priority] = time.Now().Add(duration)
		}
	}
	f.store.interceptReserve = func(transaction *kv.Transaction, duration time.Duration) error {
		const maxWaitTime = 500 * time.Millisecond
		setDuration(transaction.Priority, min(duration, 1)*maxWaitTime)
		for startTime := time.Now(); duration > 0 && hasOlder(transaction.Priority); time.Sleep(time.Millisecond / 4) {
			if time.Since(startTime) >= maxWaitTime {
				return kv.ErrConflict
			}
		}
		setDuration(transaction.Priority, duration)
		return nil
	}
	f.store.findFailure = func(transaction *kv.Transaction) error {
		if hasOlder(transaction.Priority) {
			return kv.ErrConflict
		}
		setDuration(transaction.Priority, 0)
		return nil
	}
}

// measureGoodput returns the commits per second of writers of one row, on three servers that share one core.
func measureGoodput(t *testing.T, writerCount int, editRequest func(*Request)) int64 {
	const warmupTime, measuredSeconds = 10 * time.Second, 10
	var commitCount atomic.Int64
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.grantReservations()
		core := make(chan struct{}, 1)
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			call.Arguments = []byte(`"\u0003hot"`)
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
				for flow := (&batch.Flow{}); time.Now().Before(endTime); {
					request := newRequest("slow", "hot")
					editRequest(&request)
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

func setDistinctArguments(request *Request) { request.Arguments = fmt.Appendf(nil, "%q", request.ID) }

func checkGoodput(t *testing.T, editRequest func(*Request)) error {
	if capacity, goodput := measureGoodput(t, 1, editRequest), measureGoodput(t, 600, editRequest); 100*goodput < 85*capacity {
		return fmt.Errorf("600 writers commit %d times a second, and one writer %d times", goodput, capacity)
	}
	return nil
}

func TestSlowWritersOfOneRowKeepTheirGoodput(t *testing.T) {
	require.NoError(t, checkGoodput(t, func(*Request) {}))
	require.NoError(t, checkGoodput(t, func(request *Request) {
		setDistinctArguments(request)
		request.Home = []byte("\x03hot")
	}))
}

func TestSlowWritersWithDistinctArgumentsKeepTheirGoodput(t *testing.T) {
	require.NoError(t, checkGoodput(t, setDistinctArguments))
}

func TestQueueOfOneRowDelaysNoOtherRowOfItsFunctionWhileProcessorsAreFree(t *testing.T) {
	const runTime = 2 * maxGroupRunTime
	runFixture(t, func(t *testing.T, f *fixture) {
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			if string(call.Arguments) != `"other"` {
				call.Arguments = []byte(`"hot"`)
			}
			time.Sleep(runTime)
		}))
		f.pool.Close()
		f.pool = batch.NewPool(f.transactor.host, 16, f.store.Flush)
		defer f.pool.Close()
		for range 5 * minCollisionCount {
			request := newRequest("slow", "")
			setDistinctArguments(&request)
			request.Flow = &batch.Flow{}
			f.Start(request, testTimeout, func(Reply, error) {})
			time.Sleep(runTime / 2)
		}
		startTime := time.Now()
		f.requireValue(t, newRequest("slow", "other"), "1")
		require.Less(t, time.Since(startTime), 3*runTime)
		time.Sleep(time.Minute) // lets every task end
	})
}

// All callers make the same call, which writes the caller's own row.
func TestPredictionDelaysNoCallerWithOtherClaims(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		increment := newProgram()["increment"]
		f.catalog.SetProgram(0, functiontest.Program{"own": {IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
			call.Arguments = []byte(call.Identity["sub"])
			outcome, err := increment.Body(call)
			outcome.ClaimsRead = []string{"sub"}
			return outcome, err
		}}})
		f.store.findFailure = func(transaction *kv.Transaction) error {
			if string(transaction.Writes[0].Key) == "heavy" {
				time.Sleep(keyWaitTimeout / 2)
			}
			return nil
		}
		newOwnRequest := func(subject string) Request {
			request := newRequest("own", "")
			request.Identity = function.Identity{"sub": fmt.Sprintf("%q", subject)}
			return request
		}
		for range 3 {
			f.Start(newOwnRequest("heavy"), testTimeout, func(Reply, error) {})
			time.Sleep(time.Millisecond)
		}
		startTime := time.Now()
		f.requireValue(t, newOwnRequest("other"), "1")
		require.Less(t, time.Since(startTime), 10*time.Millisecond)
	})
}

func TestSlowTransactionsOfOneRowRunAtMostTwice(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const callCount = 80
		f.grantReservations()
		var runCount atomic.Int64
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				_, err := f.transactor.Transact(testTimeout, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
					runCount.Add(1)
					value, err := snapshot.Get([]byte("a"))
					time.Sleep(100 * time.Millisecond)
					return []kv.Pair{{Key: []byte("a"), Value: append([]byte("x"), value...)}}, err
				})
				assert.NoError(t, err)
			})
		}
		calls.Wait()
		require.LessOrEqual(t, runCount.Load(), int64(2*callCount))
	})
}

// A pause of the process makes all first runs look slow. One at a time, each would wait for a group of every other server.
func TestQuickWritersThatLookedSlowFormGroupsAgain(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const writerCount = 16
		f.grantReservations()
		var startedCalls sync.Map
		f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
			if _, isRetry := startedCalls.LoadOrStore(call.Seed, true); !isRetry {
				time.Sleep(2 * maxGroupRunTime)
			}
		}))
		pauseEndTime, checkReservations := time.Now().Add(time.Second), f.store.findFailure
		f.store.findFailure = func(transaction *kv.Transaction) error {
			time.Sleep(time.Until(pauseEndTime))
			return checkReservations(transaction)
		}
		var successCount atomic.Int64
		f.store.interceptCommit = func(_ int64, commit func() (kv.CommitResult, error)) (kv.CommitResult, error) {
			result, err := commit()
			if err == nil {
				successCount.Add(1)
			}
			return result, err
		}
		for range writerCount {
			f.Start(newRequest("slow", "a"), testTimeout, func(Reply, error) {})
		}
		time.Sleep(2 * time.Second)
		require.LessOrEqual(t, successCount.Load(), int64(writerCount/2))
		f.requireValue(t, newRequest("increment", "a"), fmt.Sprint(writerCount+1))
	})
}

func TestWaitForStorageKeepsNoWriterOutOfAGroup(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.onRead = func(kv.Stamp) {
			if f.store.commitCount.Load() == 0 {
				time.Sleep(2 * maxGroupRunTime)
			}
		}
		for range 48 {
			f.Start(newRequest("increment", "a"), testTimeout, func(Reply, error) {})
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, f.store.commitCount.Load(), int64(maxBurstCommitCount))
		f.requireValue(t, newRequest("increment", "a"), "49")
	})
}
