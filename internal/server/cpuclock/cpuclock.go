// Package cpuclock measures the running time of functions without the time that they wait for a CPU.
//
// Go has no CPU clock per goroutine, but its scheduler is round-robin, so all goroutines that keep
// computing get about the same share. One clock therefore serves them all. It advances by an estimate
// of that share, and with the wall clock while nothing competes for a CPU. journal/running-time.md has
// the measured errors.
package cpuclock

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/process"
)

const (
	// timeSlice is the least time that the Go scheduler lets a goroutine run before preempting it.
	timeSlice = 10 * time.Millisecond
	// idleTimeout is how long the clock keeps advancing after it was last read.
	idleTimeout = 2 * time.Second
)

// Stopwatch divides the running time of one run into laps. The zero value is ready for a new run.
type Stopwatch struct {
	lapCount    int
	lastReading time.Duration
}

// TakeLap returns the running time since the last call, which should be within idleTimeout. The first two
// laps count as 0: a run that ends before its second lap does not start the clock's goroutine.
func (s *Stopwatch) TakeLap() (lap time.Duration) {
	if s.lapCount++; s.lapCount == 1 {
		return 0
	}
	reading := processClock.read()
	if s.lapCount > 2 {
		lap = reading - s.lastReading
	}
	s.lastReading = reading
	return lap
}

type clock struct {
	mutex              sync.Mutex
	elapsed            time.Duration // at stepTime
	stepTime, readTime time.Time
	isAdvancing        bool
}

var processClock clock

func (c *clock) read() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readTime = time.Now(); !c.isAdvancing {
		c.isAdvancing, c.stepTime = true, c.readTime
		go c.advanceUntilIdle()
	}
	return c.elapsed + min(c.readTime.Sub(c.stepTime), timeSlice)
}

// advanceUntilIdle imitates a goroutine that computes: it spends a time slice, and then waits in the run
// queue that preempted goroutines wait in.
func (c *clock) advanceUntilIdle() {
	for isAdvancing := true; isAdvancing; {
		startTime, startCPUTime := time.Now(), process.GetCPUTime()
		time.Sleep(timeSlice)
		runtime.Gosched()
		step := estimateShare(round{
			wallTime: time.Since(startTime), cpuTime: process.GetCPUTime() - startCPUTime,
			competitorCount: CountCompetitors(), processorCount: runtime.GOMAXPROCS(0),
		})
		c.mutex.Lock()
		c.elapsed, c.stepTime = c.elapsed+step, time.Now()
		isAdvancing = c.stepTime.Sub(c.readTime) < idleTimeout
		c.isAdvancing = isAdvancing
		c.mutex.Unlock()
	}
}

// CountCompetitors returns the number of goroutines, other than the caller, that are running or runnable.
func CountCompetitors() int {
	counts := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(counts)
	return int(counts[0].Value.Uint64()+counts[1].Value.Uint64()) - 1
}

// round is one pass of the clock's goroutine through the run queue.
type round struct {
	wallTime, cpuTime time.Duration // cpuTime is that of the process
	competitorCount   int           // other goroutines that were running or runnable at the end
	processorCount    int
}

// estimateShare returns the time for which a goroutine that never blocks has run during the round.
func estimateShare(r round) time.Duration {
	if r.competitorCount <= 0 {
		return timeSlice // a function that sleeps is charged, but a pause of the process is not
	}
	// An equal share is too low if most competitors are short tasks.
	equalShare := min(r.cpuTime/time.Duration(r.competitorCount), r.wallTime)
	// One time slice is too low if the queue is short. The operating system grants only a fraction of it.
	grantedFraction := float64(r.cpuTime) / float64(r.wallTime) / float64(min(r.competitorCount, r.processorCount))
	return max(equalShare, time.Duration(float64(timeSlice)*min(grantedFraction, 1)))
}
