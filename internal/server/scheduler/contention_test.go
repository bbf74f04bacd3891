package scheduler

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv/kvtest"
	"github.com/readset/readset/internal/server/cache"
)

const testSlotCount = 32

// runBulkJobs runs jobs of 100 µs on a machine that gives the process processorCount processors. It
// returns their duration, and how many ran at a time on average.
func runBulkJobs(t *testing.T, work time.Duration, processorCount int) (duration time.Duration, concurrency float64) {
	const jobTime = 100 * time.Microsecond
	synctest.Test(t, func(*testing.T) {
		h := host.NewSystem()
		ranges := cache.New(cache.Config{Host: h, Store: kvtest.NewStore(h)})
		defer ranges.Close()
		p := newPool(h, ranges, &backgroundLimiter{}, testSlotCount, testSlotCount)
		p.isBulk = true
		defer p.close()
		var mutex sync.Mutex
		var cpuTime, busyTime time.Duration
		processors, reason := make(chan struct{}, processorCount), &cause{}
		for range work / jobTime {
			p.submit(reason, jobFunc(func(*worker) {
				startTime := h.Now()
				processors <- struct{}{}
				time.Sleep(jobTime)
				<-processors
				mutex.Lock()
				defer mutex.Unlock()
				cpuTime, busyTime, duration = cpuTime+jobTime, busyTime+h.Now()-startTime, h.Now()
			}))
		}
		tuner := slotTuner{pool: p, maxSlotCount: testSlotCount}
		for usedTime := time.Duration(0); usedTime < work; {
			time.Sleep(monitorPeriod)
			mutex.Lock()
			usedTime, concurrency = cpuTime, float64(busyTime)/float64(duration)
			mutex.Unlock()
			tuner.adjustSlots(h.Now(), usedTime)
		}
	})
	return duration, concurrency
}

func TestBulkWorkGetsTheFewestWorkersThatMeetItsDeadline(t *testing.T) {
	_, concurrency := runBulkJobs(t, bulkDeadline*9/10, testSlotCount)
	require.InDelta(t, 1, concurrency, 0.01)
	duration, concurrency := runBulkJobs(t, 4*bulkDeadline, testSlotCount)
	require.Less(t, duration, 2*bulkDeadline)
	require.Less(t, concurrency, 5.0)
}

func TestSlotsGrowWhileEachWorkerLosesAShareOfItsProcessor(t *testing.T) {
	p := &pool{slotCount: 1}
	tuner := slotTuner{pool: p, maxSlotCount: testSlotCount}
	for range 20 {
		p.active = make([]*worker, p.slotCount)
		tuner.activeCount = len(p.active)
		tuner.adjustSlots(tuner.time+monitorPeriod, tuner.cpuTime+monitorPeriod*time.Duration(len(p.active))*85/100)
	}
	require.GreaterOrEqual(t, p.slotCount, 4)
}

func TestBulkWorkGetsFewMoreWorkersThanProcessors(t *testing.T) {
	const work, processorCount = 6 * time.Second, 3
	duration, concurrency := runBulkJobs(t, work, processorCount)
	require.Less(t, duration, work/processorCount*11/10)
	require.Less(t, concurrency, 2.0*processorCount)
}
