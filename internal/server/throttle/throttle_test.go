package throttle

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/readset/readset/internal/base/host"
)

// runJob runs 64 workers for 20 s, each of whose batches takes 50 ms, beside a mutation every 2 ms unless getLatency is nil. It returns the
// mean number of running batches, and the latencies beside them.
func runJob(getLatency func(runningCount int64) time.Duration) (meanCount float64, latencies []time.Duration) {
	const batchTime, jobTime = 50 * time.Millisecond, 20 * time.Second
	system := host.NewSystem()
	throttle := New(system)
	throttle.maxLimit = 32
	var (
		runningCount, batchCount atomic.Int64
		workers                  sync.WaitGroup
	)
	mutate := func(duration time.Duration) {
		for endTime := system.Now() + duration; getLatency != nil && system.Now() < endTime; time.Sleep(2 * time.Millisecond) {
			latencies = append(latencies, getLatency(runningCount.Load()))
			throttle.ObserveLatency(system.Now(), system.Now()+latencies[len(latencies)-1])
		}
	}
	mutate(time.Second)
	latencies = nil
	endTime := system.Now() + jobTime
	for range 64 {
		workers.Go(func() {
			for system.Now() < endTime {
				release := throttle.Acquire()
				runningCount.Add(1)
				time.Sleep(batchTime)
				if runningCount.Add(-1); system.Now() <= endTime {
					batchCount.Add(1)
				}
				release()
			}
		})
	}
	mutate(jobTime)
	workers.Wait()
	slices.Sort(latencies)
	return float64(batchCount.Load()) * batchTime.Seconds() / jobTime.Seconds(), latencies
}

func TestJobGetsTheWholeLimitWithoutMutations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meanCount, _ := runJob(nil)
		assert.InDelta(t, 31, meanCount, 1)
	})
}

func TestJobYieldsToMutations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meanCount, latencies := runJob(func(runningCount int64) time.Duration { return time.Duration(10+runningCount) * time.Millisecond })
		assert.InDelta(t, 9, meanCount, 2, "10 batches double the latency")
		assert.Less(t, latencies[len(latencies)*99/100], 25*time.Millisecond)
	})
}

func TestJobContinuesWhileEveryMutationIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meanCount, _ := runJob(func(runningCount int64) time.Duration { return time.Duration(1+100*runningCount) * time.Millisecond })
		assert.InDelta(t, 1, meanCount, 0.1)
	})
}
