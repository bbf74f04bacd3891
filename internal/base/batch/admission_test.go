package batch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
)

// A resume is cheap to start and costly to finish, so only the window bounds the resumes in progress.
func TestMassResumeBesideQuickMutationsDelaysNeither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(host.NewSystem(), 4, func() {})
		defer pool.Close()
		const runCount = 8000
		var cause Flow
		var callers [40]Flow
		var endedCount, maxDuration atomic.Int64
		for index := range runCount {
			pool.AddTo(Route{Resume, &cause, &callers[index%len(callers)]}, JobFunc(func(w *Worker) {
				defer w.AcquirePermit().Release(true)
				startTime := time.Now()
				for range 3 {
					w.RunBlocking(func() { time.Sleep(5 * time.Millisecond) })
					time.Sleep(time.Millisecond)
				}
				maxDuration.Store(max(maxDuration.Load(), int64(time.Since(startTime))))
				endedCount.Add(1)
			}))
		}
		mutations := &workload{pool: pool, route: Route{Class: Mutation, Cause: &Flow{}}, blockTime: 20 * time.Millisecond, computeTime: 10 * time.Microsecond}
		for range 7000 { // the runs need 6 s of all processors
			mutations.addJobs(5)
			sleepFor(time.Millisecond)
		}
		require.EqualValues(t, runCount, endedCount.Load())
		require.Less(t, time.Duration(maxDuration.Load()), 500*time.Millisecond)
		require.Less(t, mutations.getStatistics().maxWaitTime, 50*time.Millisecond)
	})
}

func TestRareMutationPassesTheBacklogOfABurst(t *testing.T) {
	runPool(t, 1, func() {}, func(t *testing.T, pool *Pool) {
		var frequentCause Flow
		frequent := &workload{pool: pool, computeTime: time.Millisecond}
		for range maxBurstWaitTime * 4 / 5 / time.Millisecond {
			pool.AddTo(Route{Mutation, &frequentCause, &Flow{}}, frequent)
		}
		require.LessOrEqual(t, measureBystander(t, pool, Mutation, maxBurstWaitTime/2), LongJobTime)
	})
}

// Storage answers 5,000 mutations a second, and then pauses.
func TestWindowOutlastsAPause(t *testing.T) {
	var w window
	now := time.Duration(0)
	for ; now < time.Second; now += windowPeriod {
		w.advance(now)
		w.opened[w.period%maxExpiryPeriodCount], w.openCount = 125, w.openCount+125
		w.endPermits(w.period, 125)
	}
	w.advance(now + 150*time.Millisecond)
	require.Greater(t, w.getSize(), 250, "the mutations in progress at that rate and a latency of 50 ms")
	w.advance(now + time.Second)
	require.Equal(t, minWindowSize, w.getSize())
}
