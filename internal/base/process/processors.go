package process

import (
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minManagedCores is the usage below which a process keeps all processors, since fewer would save nothing.
	minManagedCores = 0.25
	// reservedIdleCores absorb the bursts of all processes on the cores, so no process counts them as its own.
	reservedIdleCores = 1.0
	// idleWeight is the weight of one sample in the mean of the idle cores.
	idleWeight = 0.2
	// saturatedShare is the usage of its processors from which a process may need more.
	saturatedShare = 0.92
	// excessCores is how much of its usage a process is expected to save with one processor less.
	excessCores = 0.1
	// A process with a backlog that gets less than starvedCores competes with programs that do not restrict themselves. The
	// operating system shares cores by thread, so the process doubles its processors, for starvedSampleCount samples.
	starvedCores       = 0.7
	starvedSampleCount = 30
	// From maxRunnableCount runnable goroutines on, a process takes all processors for as many samples. Each goroutine gets
	// the same share, so the few workers that write heartbeats would wait behind thousands of handshakes.
	maxRunnableCount = 64
	// BacklogDelay is the wait for a processor that counts as a backlog.
	BacklogDelay = 10 * time.Millisecond
)

var (
	processorLimit atomic.Int32 // 0 while the process has all processors
	longTaskCount  atomic.Int32
	hasBacklog     atomic.Bool // since the last sample
	// processorMutex serializes the changes of processorLimit and GOMAXPROCS.
	processorMutex sync.Mutex
)

// LimitProcessorCount returns count, or the number of processors that the process has restricted itself to if that is lower.
func LimitProcessorCount(count int) int {
	if limit := int(processorLimit.Load()); limit > 0 {
		return min(count, limit)
	}
	return count
}

// AddLongTasks counts the tasks that compute for long without yielding. Each gets a processor beside the other work.
func AddLongTasks(delta int32) { longTaskCount.Add(delta) }

// RecordBacklog reports that work has waited for BacklogDelay in a queue of the caller.
func RecordBacklog() {
	if !hasBacklog.Load() {
		hasBacklog.Store(true)
	}
}

// processorSample describes one adjustmentInterval.
type processorSample struct {
	usedCores     float64 // by this process
	idleCores     float64 // among the cores that it may use
	longTaskCount int     // at the end
	runnableCount int     // of goroutines, at the end
	hasBacklog    bool
}

func (s processorSample) isStarved() bool { return s.hasBacklog && s.usedCores < starvedCores }

// processorPolicy chooses GOMAXPROCS. A goroutine that becomes runnable wakes a thread if a processor is idle. That is
// the fastest way to run it while a core is idle too. Otherwise the thread waits behind other processes, perhaps holding a lock,
// and the wake-up and the cold caches cost a fifth of the process's time. So a process keeps only the processors that
// it uses, and those for which there are idle cores. See journal/processor-count.md.
type processorPolicy struct {
	maxCount, count int
	meanIdleCores   float64
	previous        processorSample
	// minCount is halved when holdCount, a number of samples, has run out.
	minCount, holdCount int
}

// chooseCount returns the number of processors for the next interval.
func (p *processorPolicy) chooseCount(sample processorSample) int {
	p.meanIdleCores += idleWeight * (sample.idleCores - p.meanIdleCores)
	neededCount := max(1, int(math.Ceil(max(sample.usedCores, p.previous.usedCores)-excessCores)))
	if sample.usedCores >= saturatedShare*float64(p.count) {
		neededCount = 2 * p.count
	}
	// A task that the operating system has preempted also looks long, but rarely twice in a row.
	neededCount += min(sample.longTaskCount, p.previous.longTaskCount)
	if sample.runnableCount >= maxRunnableCount && p.previous.runnableCount >= maxRunnableCount {
		p.minCount, p.holdCount = p.maxCount, starvedSampleCount
	} else if sample.isStarved() && p.previous.isStarved() && p.count < p.maxCount {
		p.minCount, p.holdCount = 2*p.count, starvedSampleCount
	}
	if p.holdCount == 0 {
		p.minCount, p.holdCount = p.minCount/2, starvedSampleCount
	}
	p.holdCount--
	count := min(max(neededCount, p.minCount, int(math.Ceil(sample.usedCores+p.meanIdleCores-reservedIdleCores))), p.maxCount)
	if max(sample.usedCores, p.previous.usedCores) < minManagedCores {
		count = p.maxCount
	}
	p.count, p.previous = count, sample
	return count
}

// adjustProcessors never returns, unless GOMAXPROCS is set or the system does not report idle time.
func adjustProcessors() {
	idleTime, err := getIdleTime()
	if err != nil || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	maxCount := runtime.GOMAXPROCS(0)
	policy := processorPolicy{maxCount: maxCount, count: maxCount, meanIdleCores: float64(maxCount)}
	sampleTime, usedTime := time.Now(), GetCPUTime()
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for tickTime := range time.Tick(adjustmentInterval) {
		previousSampleTime, previousUsedTime, previousIdleTime := sampleTime, usedTime, idleTime
		sampleTime, usedTime = time.Now(), GetCPUTime()
		if idleTime, err = getIdleTime(); err != nil {
			idleTime = previousIdleTime // the process is out of file descriptors
		}
		metrics.Read(runnable)
		seconds := sampleTime.Sub(previousSampleTime).Seconds()
		count := policy.chooseCount(processorSample{
			usedCores:     (usedTime - previousUsedTime).Seconds() / seconds,
			idleCores:     min(max((idleTime-previousIdleTime).Seconds()/seconds, 0), float64(runtime.NumCPU())),
			longTaskCount: int(longTaskCount.Load()),
			runnableCount: int(runnable[0].Value.Uint64()),
			hasBacklog:    hasBacklog.Swap(false) || sampleTime.Sub(tickTime) >= BacklogDelay,
		})
		policy.maxCount = setProcessorCount(count, policy.maxCount)
	}
}

// setProcessorCount returns the new maxCount. While the process has all processors, the runtime follows changes of its
// control group.
func setProcessorCount(count, maxCount int) int {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	if count < maxCount {
		processorLimit.Store(int32(count))
		runtime.GOMAXPROCS(count)
		return maxCount
	}
	if processorLimit.Swap(0) != 0 {
		runtime.SetDefaultGOMAXPROCS()
	}
	return runtime.GOMAXPROCS(0)
}

// collectGarbage gives the collection a processor beyond processorLimit. GOMAXPROCS cannot change while one is in progress.
func collectGarbage() {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	if limit := int(processorLimit.Load()); limit > 0 {
		runtime.GOMAXPROCS(limit + 1)
		defer runtime.GOMAXPROCS(limit)
	}
	runtime.GC()
}
