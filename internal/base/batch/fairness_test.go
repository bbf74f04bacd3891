package batch

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func sleepFor(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// workload adds jobs of one kind, and measures them. Set its first fields before addJobs.
type workload struct {
	pool                   *Pool
	route                  Route
	blockTime, computeTime time.Duration // in this order

	mutex sync.Mutex
	workloadStatistics
}

type workloadStatistics struct {
	endedCount, overdueCount        int
	computingCount, peakConcurrency int
	maxWaitTime                     time.Duration
}

func (l *workload) addJobs(count int) *workload {
	for range count {
		l.pool.AddTo(l.route, l)
	}
	return l
}

func (l *workload) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

func (l *workload) getStatistics() (statistics workloadStatistics) {
	l.update(func() { statistics = l.workloadStatistics })
	return statistics
}

// RunJob refuses itself if it is overdue, as a mutation does.
func (l *workload) RunJob(w *Worker) {
	if l.update(func() { l.maxWaitTime = max(l.maxWaitTime, w.GetWaitTime()) }); w.IsOverdue() {
		l.update(func() { l.overdueCount++ })
		return
	}
	if l.route.Class.IsNewWork() {
		defer w.AcquirePermit().Release(true)
	}
	if l.blockTime > 0 {
		w.RunBlocking(func() { time.Sleep(l.blockTime) })
	}
	l.update(func() {
		l.computingCount, l.peakConcurrency = l.computingCount+1, max(l.peakConcurrency, l.computingCount+1)
	})
	time.Sleep(l.computeTime)
	l.update(func() { l.computingCount, l.endedCount = l.computingCount-1, l.endedCount+1 })
}

// measureBystander returns the longest wait of a light caller's jobs during duration.
func measureBystander(t *testing.T, pool *Pool, class Class, duration time.Duration) time.Duration {
	const interval = 37 * time.Millisecond
	bystander := &workload{pool: pool, route: Route{Class: class, Caller: &Flow{}}}
	for range duration / interval {
		sleepFor(interval)
		bystander.addJobs(1)
	}
	sleepFor(interval)
	require.Zero(t, pool.GetLength(bystander.route.Caller))
	return bystander.getStatistics().maxWaitTime
}

func TestHeavyCallerGetsHalfOfTheProcessorsAndDelaysNoBystander(t *testing.T) {
	for _, computeTime := range []time.Duration{time.Millisecond, 60 * time.Millisecond, 400 * time.Millisecond} {
		for _, blockTime := range []time.Duration{0, time.Millisecond} {
			runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
				heavy := (&workload{pool: pool, route: Route{Update, &Flow{}, &Flow{}}, blockTime: blockTime, computeTime: computeTime}).addJobs(10_000)
				require.LessOrEqual(t, measureBystander(t, pool, Mutation, 2*time.Second), LongJobTime, "computeTime %v, blockTime %v", computeTime, blockTime)
				statistics := heavy.getStatistics()
				require.InDelta(t, 4, statistics.peakConcurrency, 1, "computeTime %v, blockTime %v", computeTime, blockTime)
				require.Greater(t, time.Duration(statistics.endedCount)*computeTime, 6*time.Second)
			})
		}
	}
}

func TestEachLevelSharesTheProcessorsByTime(t *testing.T) {
	address := &Flow{}
	for level, routes := range map[string][2]Route{
		"classes":     {{Class: largeHerd}, {Class: Background}},
		"causes":      {{Class: Update, Cause: &Flow{}}, {Class: Update, Cause: &Flow{}}},
		"callers":     {{Class: smallHerd, Caller: &Flow{}}, {Class: smallHerd, Caller: &Flow{}}},
		"connections": {{Class: smallHerd, Caller: &Flow{Parent: address}}, {Class: smallHerd, Caller: &Flow{Parent: address}}},
	} {
		runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
			cheap := (&workload{pool: pool, route: routes[0], computeTime: 200 * time.Microsecond}).addJobs(10_000)
			costly := (&workload{pool: pool, route: routes[1], computeTime: 2 * time.Millisecond}).addJobs(10_000)
			sleepFor(time.Second)
			require.InEpsilon(t, 5000, cheap.getStatistics().endedCount, 0.1, level)
			require.InEpsilon(t, 500, costly.getStatistics().endedCount, 0.1, level)
		})
	}
}

func TestConnectionsOfOneAddressShareItsTurn(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		address := &Flow{}
		for range 100 {
			(&workload{pool: pool, route: Route{Class: smallHerd, Caller: &Flow{Parent: address}}, computeTime: time.Millisecond}).addJobs(100)
		}
		other := (&workload{pool: pool, route: Route{Class: smallHerd, Caller: &Flow{}}, computeTime: time.Millisecond}).addJobs(10_000)
		sleepFor(time.Second)
		require.InEpsilon(t, 1000, other.getStatistics().endedCount, 0.1)
	})
}

func TestHerdKeepsItsShareBesideEndlessUpdates(t *testing.T) {
	runPool(t, 3, func() {}, func(t *testing.T, pool *Pool) {
		herd := (&workload{pool: pool, route: Route{Class: largeHerd}, computeTime: time.Millisecond}).addJobs(5000)
		updates := &workload{pool: pool, route: Route{Class: Update}, computeTime: time.Millisecond}
		for range 1000 {
			updates.addJobs(3)
			sleepFor(time.Millisecond)
		}
		require.InEpsilon(t, 1000, herd.getStatistics().endedCount, 0.1)
		require.InEpsilon(t, 2000, updates.getStatistics().endedCount, 0.1)
	})
}

func TestHerdsAreClassifiedBySize(t *testing.T) {
	for size, expected := range map[int]Class{0: Update, 255: Update, 256: smallHerd, 2047: smallHerd, 2048: mediumHerd, 16_384: largeHerd, math.MaxInt: largeHerd} {
		require.Equal(t, expected, ChooseUpdateClass(size), "size %d", size)
	}
}

func TestMutationsWaitForLateUpdatesButNotPastMaxWaitTime(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		(&workload{pool: pool, route: Route{Class: Update}, computeTime: time.Millisecond}).addJobs(6000)
		sleepFor(2 * maxUpdateDelay)
		mutations := (&workload{pool: pool, route: Route{Class: Mutation, Caller: &Flow{}}}).addJobs(5)
		sleepFor(time.Second)
		require.Equal(t, time.Second, pool.GetAdmission().Delay)
		require.Equal(t, time.Second, pool.GetRouteDelay(mutations.route))
		require.Equal(t, pool.host.Now(), pool.GetDelay())
		sleepFor(MaxWaitTime)
		require.Equal(t, 5, mutations.getStatistics().overdueCount)
		require.Less(t, mutations.getStatistics().maxWaitTime, MaxWaitTime+LongJobTime)
	})
}

// startEndlessCallers keeps the window full. Storage serves 10,000 callers a second. The result checks that the window's size and
// the latency are at the lowest target.
func startEndlessCallers(pool *Pool) (checkSettled func() error) {
	const serviceTime = 100 * time.Microsecond
	var mutex sync.Mutex
	var doneTime, latency time.Duration
	var job JobFunc
	job = func(w *Worker) {
		mutex.Lock()
		defer mutex.Unlock()
		now := pool.host.Now()
		doneTime = max(doneTime, now) + serviceTime
		latency = doneTime - now
		permit := w.AcquirePermit()
		time.AfterFunc(latency, func() { permit.Release(true) })
		pool.AddTo(Route{Class: Mutation}, job)
	}
	pool.AddTo(Route{Class: Mutation}, job)
	return func() error {
		size := pool.GetAdmission().WindowSize
		mutex.Lock()
		defer mutex.Unlock()
		if math.Abs(float64(size)-1125) > 130 || math.Abs(latency.Seconds()-0.1125) > 0.015 {
			return fmt.Errorf("the window's size is %d and the latency is %v, expected 1125 ± 130 and 112.5 ± 15 ms", size, latency)
		}
		return nil
	}
}

func TestWindowSettlesAtTheTargetLatency(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		checkSettled := startEndlessCallers(pool)
		for range time.Second / windowPeriod {
			sleepFor(windowPeriod)
			require.Less(t, pool.GetAdmission().WindowSize, 2200)
		}
		for range 1400 {
			sleepFor(11 * time.Millisecond)
			require.NoError(t, checkSettled())
		}
	})
}

func TestOnlyMutationsGetAHigherTargetOnALongPath(t *testing.T) {
	for _, class := range []Class{Mutation, FirstRun, Resume} {
		runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
			calls := &workload{pool: pool, route: Route{Class: class}, blockTime: 300 * time.Millisecond}
			for range 2 * drainInterval / windowPeriod {
				calls.addJobs(1)
				sleepFor(windowPeriod)
			}
			sleepFor(calls.blockTime)
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			require.Equal(t, class == Mutation, pool.getWindow(class).target.getPeriodCount() > minTargetPeriodCount, "class %d", class)
		})
	}
}

func TestPermitsExpireAndALateReleaseFreesNothing(t *testing.T) {
	runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
		const expiryTime = minExpiryPeriodCount * windowPeriod
		var mutex sync.Mutex
		var permits []Permit
		getPermits := func() []Permit {
			mutex.Lock()
			defer mutex.Unlock()
			return permits
		}
		for range 3 * minWindowSize {
			pool.AddTo(Route{Class: Mutation}, JobFunc(func(w *Worker) {
				mutex.Lock()
				defer mutex.Unlock()
				permits = append(permits, w.AcquirePermit())
			}))
		}
		sleepFor(expiryTime - time.Millisecond)
		require.Len(t, getPermits(), minWindowSize)
		sleepFor(time.Millisecond + LongJobTime)
		getPermits()[0].Release(true)
		Permit{}.Release(true)
		sleepFor(0)
		require.Len(t, getPermits(), 2*minWindowSize)
		sleepFor((minTargetPeriodCount + 1) * windowPeriod)
		getPermits()[minWindowSize].Release(true)
		sleepFor(0)
		require.Len(t, getPermits(), 2*minWindowSize+1)
	})
}

func TestSlowCauseOfManyCallersLeavesProcessorsToOthers(t *testing.T) {
	runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
		slow := &workload{pool: pool, route: Route{Class: Update, Cause: &Flow{}}, computeTime: 100 * time.Millisecond}
		for range 200 {
			slow.addJobs(1)
			sleepFor(7 * time.Millisecond)
		}
		require.LessOrEqual(t, measureBystander(t, pool, Mutation, time.Second), LongJobTime)
		require.Equal(t, 5, slow.getStatistics().peakConcurrency)
		sleepFor(2 * time.Second)
		require.Equal(t, 200, slow.getStatistics().endedCount)
	})
}

// The load needs 7 processors, which is more than a slow cause gets.
func TestFastCauseRecoversFromOneLongJob(t *testing.T) {
	runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
		fast := &workload{pool: pool, route: Route{Class: Update, Cause: &Flow{}}, computeTime: 700 * time.Microsecond}
		for index := range 10_000 {
			fast.addJobs(1)
			if index == 1000 {
				(&workload{pool: pool, route: fast.route, computeTime: 4 * LongJobTime}).addJobs(1)
			}
			sleepFor(100 * time.Microsecond)
		}
		require.Less(t, fast.getStatistics().maxWaitTime, 4*LongJobTime)
	})
}

func TestMutationsOfASlowCauseAreRefusedInTime(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		slow := &workload{pool: pool, route: Route{Class: Mutation, Cause: &Flow{}}, computeTime: 310 * time.Millisecond}
		for range 500 {
			slow.addJobs(1)
			sleepFor(20 * time.Millisecond)
		}
		sleepFor(time.Minute)
		statistics := slow.getStatistics()
		require.Equal(t, 500, statistics.endedCount+statistics.overdueCount)
		require.LessOrEqual(t, statistics.maxWaitTime, MaxWaitTime+2*LongJobTime)
	})
}

// The reads of sockets and the re-runs of other commits must find a worker, however slow storage is.
func TestBlockedJobsDelayNoBystander(t *testing.T) {
	for name, route := range map[string]Route{"re-runs of a herd": {Class: largeHerd}, "mutations of one caller": {Class: Mutation, Caller: &Flow{}}} {
		t.Run(name, func(t *testing.T) {
			runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
				blocked := &workload{pool: pool, route: route, blockTime: 10 * time.Second}
				for range 8 {
					blocked.addJobs(500)
					require.Zero(t, measureBystander(t, pool, Update, time.Second))
				}
			})
		})
	}
}

func TestHerdHasABoundedNumberOfBlockedJobs(t *testing.T) {
	for _, cause := range []*Flow{nil, {}} {
		runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
			herd := (&workload{pool: pool, route: Route{Class: largeHerd, Cause: cause}, blockTime: time.Second}).addJobs(3 * maxBlockedCount)
			sleepFor(1500 * time.Millisecond)
			require.Equal(t, maxBlockedCount, herd.getStatistics().endedCount)
			sleepFor(2 * time.Second)
			require.Equal(t, 3*maxBlockedCount, herd.getStatistics().endedCount)
		})
	}
}

// The blocked jobs stand for retries that read a region which is down, and the permits for first attempts that do.
func TestContinuationWaitsNeitherForTheWindowNorForBlockedJobs(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		caller := &Flow{}
		(&workload{pool: pool, route: Route{Class: Mutation}, blockTime: 10 * time.Second}).addJobs(minWindowSize)
		sleepFor(0)
		(&workload{pool: pool, route: Route{Class: Mutation, Caller: caller}}).addJobs(1)
		retries := Route{Class: Continuation, Caller: caller}
		(&workload{pool: pool, route: retries, blockTime: 10 * time.Second}).addJobs(2 * maxBlockedCount)
		last := (&workload{pool: pool, route: retries}).addJobs(1)
		sleepFor(0)
		require.Equal(t, 1, pool.GetLength(caller))
		require.Equal(t, 1, last.getStatistics().endedCount)
	})
}

func TestLongJobsOfOneCallerDoNotUseUpTheTurnsOfTheirClass(t *testing.T) {
	runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
		(&workload{pool: pool, route: Route{FirstRun, &Flow{}, &Flow{}}, computeTime: 400 * time.Millisecond}).addJobs(100)
		for _, class := range []Class{smallHerd, mediumHerd, largeHerd, Background} {
			(&workload{pool: pool, route: Route{Class: class}, computeTime: time.Millisecond}).addJobs(5000)
		}
		require.LessOrEqual(t, measureBystander(t, pool, FirstRun, 2*time.Second), 4*LongJobTime)
	})
}

// Each slow mutation reads first, and so holds its permit while it waits to resume.
func TestSlowMutationsThatReadFirstDoNotFillTheWindow(t *testing.T) {
	runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
		route := Route{Mutation, &Flow{}, &Flow{}}
		slow := &workload{pool: pool, route: route, blockTime: 200 * time.Microsecond, computeTime: 60 * time.Millisecond}
		for range 2000 {
			pool.AddTo(route, JobFunc(func(w *Worker) {
				time.Sleep(50 * time.Microsecond)
				slow.RunJob(w)
			}))
		}
		require.LessOrEqual(t, measureBystander(t, pool, Mutation, 1900*time.Millisecond), LongJobTime)
	})
}

func TestOverloadKeepsTheMixOfMutations(t *testing.T) {
	runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
		common := &workload{pool: pool, route: Route{Class: Mutation, Cause: &Flow{}}, computeTime: time.Millisecond}
		rare := &workload{pool: pool, route: Route{Class: Mutation, Cause: &Flow{}}, computeTime: time.Millisecond}
		for index := range 30_000 {
			if index%11 == 0 {
				rare.addJobs(1)
			} else {
				common.addJobs(1)
			}
			time.Sleep(201 * time.Microsecond)
		}
		require.InEpsilon(t, common.getStatistics().endedCount, 10*rare.getStatistics().endedCount, 0.2)
	})
}

func TestPreemptedJobCostsItsCallerNoRound(t *testing.T) {
	runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
		route := Route{Class: largeHerd, Caller: &Flow{}}
		pool.AddTo(route, JobFunc(func(*Worker) { time.Sleep(10 * callerTurnTime) }))
		var repeated JobFunc
		repeated = func(*Worker) {
			time.Sleep(time.Millisecond)
			pool.AddTo(Route{Class: largeHerd}, repeated)
		}
		for range 500 {
			pool.AddTo(Route{Class: largeHerd}, repeated)
		}
		sleepFor(callerTurnTime)
		next := (&workload{pool: pool, route: route}).addJobs(1)
		sleepFor(600 * time.Millisecond)
		require.Equal(t, 1, next.getStatistics().endedCount)
	})
}

// When all clients connect at once, each of these classes has a backlog, and heartbeats need up to a quarter of the server.
func TestHeartbeatsKeepUpDuringAMassConnect(t *testing.T) {
	runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
		const jobTime = 250 * time.Microsecond
		for _, class := range []Class{prompt, Opening, Continuation, Continuation, Continuation, Continuation, FirstRun, Resume} {
			(&workload{pool: pool, route: Route{Class: class, Cause: &Flow{}}, computeTime: jobTime}).addJobs(4000)
		}
		heartbeats := &workload{pool: pool, route: Route{Class: Heartbeat}, computeTime: jobTime}
		for range 10 {
			heartbeats.addJobs(100)
			sleepFor(100 * time.Millisecond)
		}
		require.Equal(t, 1000, heartbeats.getStatistics().endedCount)
	})
}
