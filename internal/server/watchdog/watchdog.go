// Package watchdog finds the runs of a function.Native that loop or block without a read. Such a run cannot be stopped, so its
// owner abandons it: the owner reports the failure, continues without the run, and ignores its outcome.
package watchdog

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/cpuclock"
	"github.com/readset/readset/internal/server/function"
)

const (
	// checkInterval is the mean time between two checks of a run in progress.
	checkInterval = 100 * time.Millisecond
	// abandonMargin is the time beyond its limit in which a run can still fail at a read.
	abandonMargin = time.Second
	// maxYieldedCount bounds the workers of the pool that the abandoned runs of one function keep without a processor.
	maxYieldedCount = 1024
)

// RunCounts is what the runs of one function share. The zero value is ready.
type RunCounts struct {
	abandonedCount, unyieldedCount atomic.Int64
}

// GetAbandonedCount returns the number of abandoned runs that have not ended.
func (c *RunCounts) GetAbandonedCount() int { return int(c.abandonedCount.Load()) }

// GetUnyieldedCount returns how many of those runs still hold a processor of the pool.
func (c *RunCounts) GetUnyieldedCount() int { return int(c.unyieldedCount.Load()) }

// Owner has started a run. Its methods are called concurrently with the run's function, but not with a method of the Watchdog.
type Owner interface {
	// AbandonRun is called at most once for a run. It must not block.
	AbandonRun(failure *function.Error)
	// PrepareYield reports whether the run, which is blocked, may give its processor to other work. The run then does so.
	PrepareYield() bool
}

// CPUMonitor observes the processors of the process.
type CPUMonitor interface {
	// TakeLap is cpuclock.Stopwatch.TakeLap.
	TakeLap(stopwatch *cpuclock.Stopwatch) time.Duration
	// IsIdle reports whether no goroutine but the caller computes.
	IsIdle() bool
}

// ProcessMonitor is the CPUMonitor of the real process.
type ProcessMonitor struct{}

// TakeLap implements CPUMonitor.
func (ProcessMonitor) TakeLap(stopwatch *cpuclock.Stopwatch) time.Duration {
	return stopwatch.TakeLap()
}

// IsIdle implements CPUMonitor.
func (ProcessMonitor) IsIdle() bool { return cpuclock.CountCompetitors() <= 0 }

// Watchdog watches one run at a time. Only the task of that run may call its methods.
type Watchdog struct {
	// Monitor and Owner must be set before the first run.
	Monitor CPUMonitor
	Owner   Owner

	mutex   sync.Mutex
	isArmed bool // the timer outlives a run, since arming it costs as much as several reads
	run     watchedRun
}

type watchedRun struct {
	worker    *batch.Worker // nil between runs
	counts    *RunCounts
	timeLimit time.Duration
	stopwatch cpuclock.Stopwatch
	runTime   time.Duration

	isReading   bool // the run waits for storage, or then for a processor
	hasYielded  bool // checkRun has given the run's processor to other work
	isAbandoned bool
}

// BeginRun starts to watch a run of callee on worker.
func (w *Watchdog) BeginRun(worker *batch.Worker, callee function.Native, counts *RunCounts) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.run = watchedRun{worker: worker, counts: counts, timeLimit: callee.GetTimeLimit()}
	w.armTimer()
}

// EndRun follows BeginRun, and reports whether the run was abandoned.
func (w *Watchdog) EndRun() (isAbandoned bool) {
	w.mutex.Lock()
	ended := w.run
	if ended.isAbandoned {
		w.run.setYielded(true)
		ended.counts.abandonedCount.Add(-1)
	}
	w.run = watchedRun{}
	w.mutex.Unlock()
	if ended.hasYielded {
		ended.worker.EndBlocking()
	}
	return ended.isAbandoned
}

// BeginBlocking replaces batch.Worker.BeginBlocking during a run.
func (w *Watchdog) BeginBlocking() {
	w.mutex.Lock()
	worker, hasYielded := w.run.worker, w.run.hasYielded
	w.run.isReading = true
	w.run.setYielded(false)
	w.mutex.Unlock()
	if !hasYielded {
		worker.BeginBlocking()
	}
}

// EndBlocking replaces batch.Worker.EndBlocking during a run.
func (w *Watchdog) EndBlocking() {
	w.run.worker.EndBlocking()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.run.isReading = false
	w.armTimer()
}

// ObserveRunTime implements function.RunTimeObserver.
func (w *Watchdog) ObserveRunTime(runTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.run.runTime = runTime
}

// CallUnlessAbandoned calls action before any call of Owner.AbandonRun, or not at all.
func (w *Watchdog) CallUnlessAbandoned(action func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.run.isAbandoned {
		action()
	}
}

func (r *watchedRun) setYielded(hasYielded bool) {
	switch {
	case !r.isAbandoned || hasYielded == r.hasYielded:
	case hasYielded:
		r.counts.unyieldedCount.Add(-1)
	default:
		r.counts.unyieldedCount.Add(1)
	}
	r.hasYielded = hasYielded
}

// armTimer has jitter, which keeps two watchdogs from seeing each other as competitors.
func (w *Watchdog) armTimer() {
	if !w.isArmed {
		w.isArmed = true
		time.AfterFunc(checkInterval/2+rand.N(checkInterval), w.checkRun)
	}
}

// checkRun abandons a run that is past its time limit. Once a function has an abandoned run, checkRun frees the processor of each of
// its runs that is certainly blocked, since no goroutine computes. A run that loops keeps its processor, so the pool's caps bound such runs.
func (w *Watchdog) checkRun() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	r := &w.run
	if w.isArmed = false; r.worker == nil || r.isAbandoned && r.hasYielded {
		return
	}
	defer w.armTimer()
	var lap time.Duration
	if !r.isAbandoned {
		lap = min(w.Monitor.TakeLap(&r.stopwatch), 2*checkInterval) // the process may have been paused
	}
	if r.isReading {
		return
	}
	r.runTime += lap
	if count := r.counts.GetAbandonedCount(); !r.hasYielded && count > 0 && count < maxYieldedCount && w.Monitor.IsIdle() && w.Owner.PrepareYield() {
		r.setYielded(true)
		r.worker.BeginBlocking()
	}
	if !r.isAbandoned && r.runTime >= r.timeLimit+abandonMargin {
		r.isAbandoned = true
		r.counts.abandonedCount.Add(1)
		if !r.hasYielded {
			r.counts.unyieldedCount.Add(1)
		}
		w.Owner.AbandonRun(function.NewError(errorcode.FunctionTimeout, "the function ran longer than the limit of %v without a table call, and cannot be stopped", r.timeLimit))
	}
}
