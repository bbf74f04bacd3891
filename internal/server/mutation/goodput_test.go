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
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

// grantReservations makes the store treat all reservations as those of one row, by the rules of a region's leader: they are granted
// from the oldest, refused after 500 ms, and exclude younger commits until they expire or their transaction commits.
func (s *faultyStore) grantReservations() {
	var mutex sync.Mutex
	expiryTimes := map[kv.Priority]time.Duration{}
	hasOlder := func(priority kv.Priority) bool {
		mutex.Lock()
		defer mutex.Unlock()
		for other, expiryTime := range expiryTimes {
			if other.IsOlder(priority) && s.host.Now() < expiryTime {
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
			expiryTimes[priority] = s.host.Now() + duration
		}
	}
	s.interceptReserve = func(transaction *kv.Transaction, duration time.Duration) error {
		const maxWaitTime = 500 * time.Millisecond
		setDuration(transaction.Priority, min(duration, 1)*maxWaitTime)
		for startTime := s.host.Now(); duration > 0 && hasOlder(transaction.Priority); host.Sleep(s.host, time.Millisecond/4) {
			if s.host.Now()-startTime >= maxWaitTime {
				return kv.ErrConflict
			}
		}
		setDuration(transaction.Priority, duration)
		return nil
	}
	s.findFailure = func(transaction *kv.Transaction) error {
		if hasOlder(transaction.Priority) {
			return kv.ErrConflict
		}
		setDuration(transaction.Priority, 0)
		return nil
	}
}

// measureGoodput returns the commits per second of writers of one row, on three servers that share one core. It uses the driver of the
// simulation, since synctest leaves the order of simultaneous tasks to chance, and that order changes the result.
func measureGoodput(t *testing.T, writerCount int, editRequest func(*Request)) int64 {
	const warmupTime, measuredSeconds = 10 * time.Second, 10
	driver := machine.NewDriver(1)
	h := driver.NewProcess("servers")
	var (
		commitCount  int64
		coreIdleTime time.Duration
		catalog      functiontest.Catalog
		servers      []*Executor
	)
	compute := func(call *function.Call) {
		call.Arguments = []byte(`"\u0003hot"`)
		coreIdleTime = max(coreIdleTime, h.Now()) + 15*time.Millisecond
		host.Sleep(h, coreIdleTime-h.Now())
	}
	program := newSlowProgram(compute)
	program["limited"] = newSlowProgram(compute)["slow"]
	program["limited"].RateLimit = &function.RateLimit{Count: 10_000, Period: time.Second}
	catalog.SetProgram(0, program)
	h.Go(func() {
		store := newFaultyStore(h)
		store.grantReservations()
		for range 3 {
			transactor := NewTransactor(Config{Host: h, Store: store, Cache: cache.New(cache.Config{Host: h, Store: store})})
			servers = append(servers, NewExecutor(transactor, &catalog, batch.NewPool(h, 2, store.Flush)))
		}
		startTime := h.Now() + warmupTime
		endTime := startTime + measuredSeconds*time.Second
		writers := host.NewGroup(h)
		for index := range writerCount {
			writers.Go(func() {
				for flow := (&batch.Flow{}); h.Now() < endTime; {
					request := newSimulatedRequest(h, "slow", "hot")
					editRequest(&request)
					request.Flow = flow
					if _, err := servers[index%len(servers)].Execute(request, testTimeout); err != nil {
						host.Sleep(h, 500*time.Millisecond)
					} else if now := h.Now(); now > startTime && now < endTime {
						commitCount++
					}
				}
			})
		}
		writers.Close()
		host.Sleep(h, time.Minute) // lets every task end
		driver.Stop(nil)
	})
	require.NoError(t, driver.Run(time.Hour))
	for _, server := range servers {
		require.Empty(t, server.transactor.queues.owners)
		require.Empty(t, server.transactor.queues.lastTurns)
	}
	return commitCount / measuredSeconds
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

// Without predictions, the discarded first runs leave a tenth of the capacity.
func TestSlowWritersWithARateLimitFollowPredictions(t *testing.T) {
	setLimitedFunction := func(request *Request) { request.Function, request.Caller.Name = "limited", request.ID.String() }
	require.Greater(t, 2*measureGoodput(t, 600, setLimitedFunction), measureGoodput(t, 1, setLimitedFunction))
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
		f.store.grantReservations()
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
		f.store.grantReservations()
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
