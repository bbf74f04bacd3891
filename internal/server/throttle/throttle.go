// Package throttle lets the bulk jobs of a server run as many batches at once as the mutations of its clients can bear.
//
// While no batch runs, it samples the latency of those mutations. While batches run, it lowers their limit if more than one mutation
// in a hundred takes over twice the p99 of that sample, and otherwise raises it. journal/bulk-work.md has the measurements.
package throttle

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
)

const (
	// window is the time between two changes of the limit.
	window = 100 * time.Millisecond
	// recoveryTime is how long after the last batch the latency still counts as disturbed.
	recoveryTime = 2 * time.Second
	sampleCount  = 2048
	// defaultTarget applies until there are minSampleCount samples.
	defaultTarget  = 25 * time.Millisecond
	minSampleCount = 100
)

// Throttle is safe for concurrent use.
type Throttle struct {
	host     host.Host
	maxLimit float64

	// Times are those of host.Host.Now. A latency is a sample from quietTime on, and otherwise counts for the current window.
	quietTime, target        atomic.Int64
	samples                  [sampleCount]atomic.Int64
	totalSampleCount         atomic.Int64
	observedCount, lateCount atomic.Int64

	mutex        sync.Mutex
	limit        float64 // at least 1, so that a job always ends
	runningCount int
	waiters      []host.Signal // oldest first
	windowEnd    time.Duration
}

// New returns a Throttle.
func New(h host.Host) *Throttle {
	return &Throttle{host: h, maxLimit: float64(2 * runtime.GOMAXPROCS(0))}
}

// ObserveLatency records a client's mutation that has taken from startTime to endTime.
func (t *Throttle) ObserveLatency(startTime, endTime time.Duration) {
	if int64(startTime) >= t.quietTime.Load() {
		t.samples[t.totalSampleCount.Add(1)%sampleCount].Store(int64(endTime - startTime))
		return
	}
	if t.observedCount.Add(1); int64(endTime-startTime) > t.target.Load() {
		t.lateCount.Add(1)
	}
}

// Acquire returns when a batch may start. The caller calls release once that has ended.
func (t *Throttle) Acquire() (release func()) {
	started := t.host.NewSignal()
	t.mutex.Lock()
	if now := t.host.Now(); int64(now) >= t.quietTime.Load() {
		t.target.Store(int64(t.computeTarget()))
		t.limit, t.windowEnd = 2, now+window
		t.takeCounts()
	}
	t.waiters = append(t.waiters, started)
	t.startWaiters()
	t.mutex.Unlock()
	started.Wait(host.Forever)
	return t.release
}

func (t *Throttle) release() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := t.host.Now(); now >= t.windowEnd {
		t.windowEnd = now + window
		t.adaptLimit()
	}
	t.runningCount--
	t.startWaiters()
}

func (t *Throttle) takeCounts() (observedCount, lateCount int64) {
	return t.observedCount.Swap(0), t.lateCount.Swap(0)
}

func (t *Throttle) adaptLimit() {
	switch observedCount, lateCount := t.takeCounts(); {
	case 100*lateCount > observedCount:
		t.limit = max(1, 0.75*t.limit)
	case len(t.waiters) == 0: // a higher limit would be untested
	case observedCount == 0:
		t.limit = min(t.maxLimit, 1.5*t.limit)
	default:
		t.limit = min(t.maxLimit, t.limit+max(0.25, t.limit/10))
	}
}

func (t *Throttle) startWaiters() {
	for ; len(t.waiters) > 0 && t.runningCount < int(t.limit); t.waiters = t.waiters[1:] {
		t.runningCount++
		t.waiters[0].Notify()
	}
	quietTime := host.Forever
	if t.runningCount == 0 {
		quietTime = t.host.Now() + recoveryTime
	}
	t.quietTime.Store(int64(quietTime))
}

func (t *Throttle) computeTarget() time.Duration {
	var latencies []int64
	for index := range t.samples {
		if latency := t.samples[index].Load(); latency > 0 {
			latencies = append(latencies, latency)
		}
	}
	if len(latencies) < minSampleCount {
		return defaultTarget
	}
	slices.Sort(latencies)
	return 2 * time.Duration(latencies[len(latencies)*99/100])
}
