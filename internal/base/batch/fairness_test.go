package batch

import (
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
	flow                   *Flow // nil gives each job its own
	class                  *Class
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
		if l.flow != nil {
			l.pool.AddTo(l.flow, l)
		} else {
			l.pool.AddTo(&Flow{}, l)
		}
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
	if l.update(func() { l.maxWaitTime = max(l.maxWaitTime, w.GetWaitTime()) }); w.flow.IsNewWork && w.GetWaitTime() >= MaxWaitTime {
		l.update(func() { l.overdueCount++ })
		return
	}
	if l.class != nil && !w.Enter(l.class) {
		return
	}
	if w.flow.IsNewWork {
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
func measureBystander(t *testing.T, pool *Pool, isNewWork bool, duration time.Duration) time.Duration {
	const interval = 37 * time.Millisecond
	bystander := &workload{pool: pool, flow: &Flow{IsNewWork: isNewWork}}
	for range duration / interval {
		sleepFor(interval)
		bystander.addJobs(1)
	}
	sleepFor(interval)
	require.Zero(t, pool.GetLength(bystander.flow))
	return bystander.getStatistics().maxWaitTime
}

func TestHeavyFlowGetsHalfOfTheProcessorsAndDelaysNoBystander(t *testing.T) {
	for _, computeTime := range []time.Duration{time.Millisecond, 60 * time.Millisecond, 400 * time.Millisecond} {
		for _, blockTime := range []time.Duration{0, time.Millisecond} {
			runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
				heavy := (&workload{pool: pool, flow: &Flow{}, blockTime: blockTime, computeTime: computeTime}).addJobs(10_000)
				require.LessOrEqual(t, measureBystander(t, pool, true, 2*time.Second), LongJobTime, "computeTime %v, blockTime %v", computeTime, blockTime)
				statistics := heavy.getStatistics()
				require.InDelta(t, 4, statistics.peakConcurrency, 1)
				require.Greater(t, time.Duration(statistics.endedCount)*computeTime, 6*time.Second)
			})
		}
	}
}

func TestFlowWithoutASpareProcessorGetsItsShare(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		(&workload{pool: pool, computeTime: time.Minute}).addJobs(1)
		sleepFor(time.Second)
		heavy := (&workload{pool: pool, flow: &Flow{}, computeTime: time.Millisecond}).addJobs(10_000)
		sleepFor(4 * time.Second)
		require.InEpsilon(t, 4000/shareDivisor, heavy.getStatistics().endedCount, 0.02)
	})
}

func TestFlowsShareSpareProcessorsByTime(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		cheap := (&workload{pool: pool, flow: &Flow{}, computeTime: 200 * time.Microsecond}).addJobs(10_000)
		costly := (&workload{pool: pool, flow: &Flow{}, computeTime: 2 * time.Millisecond}).addJobs(10_000)
		sleepFor(time.Second)
		require.InEpsilon(t, 10*costly.getStatistics().endedCount, cheap.getStatistics().endedCount, 0.1)
	})
}

func TestLateFlowKeepsHalfOfTheProcessorsBesideJobsThatAreDue(t *testing.T) {
	for processorCount, expectedCount := range map[int]int{1: 1000 / shareDivisor, 4: 2000} {
		runPool(t, processorCount, func() {}, func(t *testing.T, pool *Pool) {
			late := (&workload{pool: pool, flow: &Flow{MaxDelay: time.Second}, computeTime: time.Millisecond}).addJobs(5000)
			due := &workload{pool: pool, computeTime: time.Millisecond}
			for range 1000 {
				due.addJobs(processorCount)
				sleepFor(time.Millisecond)
			}
			require.InEpsilon(t, expectedCount, late.getStatistics().endedCount, 0.25)
			require.InEpsilon(t, 1000*processorCount-expectedCount, due.getStatistics().endedCount, 0.25)
		})
	}
}

func TestLateFlowBehindAnotherLeavesNoProcessorIdle(t *testing.T) {
	runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
		other := &workload{pool: pool, computeTime: time.Millisecond}
		late := (&workload{pool: pool, flow: &Flow{MaxDelay: time.Second}, computeTime: time.Millisecond}).addJobs(10_000)
		for range 10 {
			other.flow = &Flow{} // without debt, and so the first of the heap
			other.addJobs(400)
			sleepFor(100 * time.Millisecond)
		}
		require.Greater(t, late.getStatistics().endedCount, 3700)
		require.Greater(t, late.getStatistics().endedCount+other.getStatistics().endedCount, 7700)
	})
}

func TestDebtIsBoundedAndExcludesBlockedTime(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		caller := (&workload{pool: pool, flow: &Flow{}, blockTime: time.Second, computeTime: 100 * time.Millisecond}).addJobs(1)
		sleepFor(1100 * time.Millisecond)
		require.Zero(t, pool.GetDebt(&Flow{}))
		require.LessOrEqual(t, pool.GetDebt(caller.flow), (shareDivisor-1)*caller.computeTime)
		caller = (&workload{pool: pool, flow: &Flow{}, computeTime: time.Minute}).addJobs(1)
		sleepFor(time.Minute)
		require.Equal(t, maxDebt-burstTime, pool.GetDebt(caller.flow))
	})
}

func TestNewWorkWaitsForDueJobsButNotPastMaxWaitTime(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		ongoing := (&workload{pool: pool, computeTime: time.Millisecond}).addJobs(10)
		mutations := (&workload{pool: pool, flow: &Flow{IsNewWork: true}}).addJobs(5)
		for range 3000 {
			sleepFor(time.Millisecond)
			if ongoing.addJobs(2); mutations.getStatistics().overdueCount == 0 {
				require.Equal(t, pool.host.Now(), pool.GetAdmission(nil).Delay)
			}
		}
		require.Positive(t, pool.GetDelay())
		require.Equal(t, 5, mutations.getStatistics().overdueCount)
		require.Less(t, mutations.getStatistics().maxWaitTime, MaxWaitTime+4*LongJobTime)
	})
}

// Callers that arrive without end keep the window full. Storage serves 10,000 of them a second.
func TestWindowSettlesAtTheTargetLatency(t *testing.T) {
	const serviceTime = 100 * time.Microsecond
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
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
			pool.AddTo(&Flow{IsNewWork: true}, job)
		}
		pool.AddTo(&Flow{IsNewWork: true}, job)
		sleepFor(time.Second)
		for range 100 {
			sleepFor(11 * time.Millisecond)
			require.InDelta(t, 1125, pool.GetAdmission(nil).WindowSize, 130)
			mutex.Lock()
			require.InDelta(t, 0.1125, latency.Seconds(), 0.015)
			mutex.Unlock()
		}
	})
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
			pool.AddTo(&Flow{IsNewWork: true}, JobFunc(func(w *Worker) {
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
		sleepFor((targetPeriodCount + 1) * windowPeriod)
		getPermits()[minWindowSize].Release(true)
		sleepFor(0)
		require.Len(t, getPermits(), 2*minWindowSize+1)
	})
}

func TestSlowClassOfManyFlowsLeavesProcessorsToOthers(t *testing.T) {
	runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
		slow := &workload{pool: pool, class: &Class{}, computeTime: 100 * time.Millisecond}
		for range 200 {
			slow.addJobs(1)
			sleepFor(7 * time.Millisecond)
		}
		require.LessOrEqual(t, measureBystander(t, pool, false, time.Second), LongJobTime)
		require.Equal(t, 5, slow.getStatistics().peakConcurrency)
		sleepFor(2 * time.Second)
		require.Equal(t, 200, slow.getStatistics().endedCount)
	})
}

// The load needs 7 processors, which is more than a slow class gets.
func TestFastClassRecoversFromOneLongJob(t *testing.T) {
	runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
		fast := &workload{pool: pool, class: &Class{}, computeTime: 700 * time.Microsecond}
		for index := range 10_000 {
			if fast.addJobs(1); index == 1000 {
				(&workload{pool: pool, class: fast.class, computeTime: 4 * LongJobTime}).addJobs(1)
			}
			sleepFor(100 * time.Microsecond)
		}
		require.Less(t, fast.getStatistics().maxWaitTime, 4*LongJobTime)
	})
}

func TestNewWorkOfAFullClassIsRefusedInTime(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		slow := &workload{pool: pool, class: &Class{}, computeTime: 310 * time.Millisecond}
		for range 500 {
			pool.AddTo(&Flow{IsNewWork: true}, slow)
			sleepFor(20 * time.Millisecond)
		}
		sleepFor(time.Minute)
		statistics := slow.getStatistics()
		require.Equal(t, 500, statistics.endedCount+statistics.overdueCount)
		require.Less(t, statistics.maxWaitTime, MaxWaitTime+time.Second)
	})
}

// The reads of sockets and the re-runs of other commits must find a worker, however slow storage is.
func TestBlockedJobsDelayNoBystander(t *testing.T) {
	for name, flow := range map[string]*Flow{"re-runs of a herd": {}, "mutations of one caller": {IsNewWork: true}} {
		t.Run(name, func(t *testing.T) {
			runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
				blocked := &workload{pool: pool, flow: flow, blockTime: 10 * time.Second}
				for range 8 {
					blocked.addJobs(500)
					require.Zero(t, measureBystander(t, pool, false, time.Second))
				}
			})
		})
	}
}

// The blocked jobs stand for retries that read a region which is down, and the permits for first attempts that do.
func TestAdmittedJobWaitsNeitherForTheWindowNorForBlockedJobs(t *testing.T) {
	runPool(t, 2, func() {}, func(t *testing.T, pool *Pool) {
		caller := &Flow{IsNewWork: true}
		blocked, prompt := &workload{pool: pool, blockTime: 10 * time.Second}, &workload{pool: pool}
		for range minWindowSize {
			pool.AddTo(&Flow{IsNewWork: true}, blocked)
		}
		sleepFor(0)
		pool.AddTo(caller, prompt)
		for range 2 * maxBlockedCount {
			pool.AddAdmitted(caller, blocked)
		}
		pool.AddAdmitted(caller, prompt)
		sleepFor(0)
		require.Positive(t, pool.GetLength(caller))
		require.Equal(t, 1, prompt.getStatistics().endedCount)
	})
}

func TestLongJobsOfCallersLeaveOtherFlowsTheirSpareProcessors(t *testing.T) {
	runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
		(&workload{pool: pool, flow: &Flow{IsCaller: true}, computeTime: 400 * time.Millisecond}).addJobs(100)
		sleepFor(time.Second)
		herd := (&workload{pool: pool, flow: &Flow{}, computeTime: time.Millisecond}).addJobs(10_000)
		require.LessOrEqual(t, measureBystander(t, pool, true, time.Second), LongJobTime)
		require.InEpsilon(t, 4000, herd.getStatistics().endedCount, 0.1)
	})
}
