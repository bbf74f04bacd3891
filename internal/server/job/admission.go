package job

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/server/function"
)

// A run waits for a CPU with a snapshot, and perhaps a lease, both of which expire. So a function gets only as many runs as its
// processors finish within maxQueuedTime. Its further jobs wait in its backlog, where they hold no snapshot, lease or slot.

const (
	// maxQueuedTime is the computation that one function may have in progress for each of its processors.
	maxQueuedTime = 2 * time.Second
	// Functions whose runs compute for slowRunTime or longer together get the computation of maxSlowShareCount functions.
	slowRunTime       = maxQueuedTime / 10
	maxSlowShareCount = 2
	// maxWaitingCount bounds the admissionState.waitingCount at which further jobs of a function start. Those of a hot row would
	// otherwise start faster than they commit.
	maxWaitingCount = maxConcurrentCount
)

// admissionState is the part of a functionState that concerns this file. Runner.mutex guards it.
type admissionState struct {
	admittedCount   int           // of attempts whose run may still need a processor
	waitingCount    int           // of attempts that wait for their turn at a key, and then run again
	meanComputeTime time.Duration // zero until a run has ended
}

// getRunCost returns the expected computation of a run, up to maxQueuedTime.
func (s *admissionState) getRunCost() time.Duration {
	if s.meanComputeTime == 0 {
		return maxQueuedTime
	}
	return min(s.meanComputeTime, maxQueuedTime)
}

func (s *admissionState) getQueuedTime() time.Duration {
	return time.Duration(s.admittedCount) * s.getRunCost()
}

func (s *admissionState) isSlow() bool { return s.meanComputeTime >= slowRunTime }

// countAdmissibleRuns requires r.mutex.
func (r *Runner) countAdmissibleRuns(state *functionState) int {
	if state.waitingCount >= maxWaitingCount {
		return 0
	}
	share := maxQueuedTime * time.Duration(r.Pool.GetProcessorShare())
	remaining := share - state.getQueuedTime() - time.Duration(state.waitingCount)*state.getRunCost()
	if state.isSlow() {
		remainingForAll := maxSlowShareCount * share
		for _, other := range r.functions {
			if other.isSlow() {
				remainingForAll -= other.getQueuedTime()
			}
		}
		remaining = min(remaining, remainingForAll)
	}
	cost := state.getRunCost()
	return int(max(0, remaining+cost-1) / cost)
}

// countAdmissibleJobs returns how many jobs of the function may start now.
func (r *Runner) countAdmissibleJobs(functionName string, callee function.Function) int {
	if callee.Kind().Has(function.Effects) {
		return r.Actions.CountAdmissibleJobs(functionName, callee)
	}
	state := r.getFunctionState(functionName)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.isSlow() { // jobs that start together reach the queue in any order
		return min(r.countAdmissibleRuns(state), r.Pool.GetProcessorShare())
	}
	if state.waitingCount >= maxWaitingCount/2 { // further jobs would probably return to the backlog
		return min(r.countAdmissibleRuns(state), max(0, maxWaitingCount-state.waitingCount))
	}
	return r.countAdmissibleRuns(state)
}

func (r *Runner) recordComputeTime(state *functionState, computeTime time.Duration) {
	computeTime = max(computeTime, time.Microsecond)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.meanComputeTime == 0 {
		state.meanComputeTime = computeTime
	}
	state.meanComputeTime += (computeTime - state.meanComputeTime) / 4
}

// tryAdmit reports whether the attempt may run its mutation. The runs that follow a conflict need no further admission.
func (a *attempt) tryAdmit() bool {
	if a.isAdmitted {
		return true
	}
	a.releaseAdmission()
	state := a.getFunctionState(a.job.Function)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.countAdmissibleRuns(state) > 0 {
		state.admittedCount++
		a.isAdmitted, a.releaseAdmission = true, sync.OnceFunc(func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			state.admittedCount--
		})
	}
	return a.isAdmitted
}

// observeTurnWait implements mutation.Call.ObserveTurnWait. A waiting attempt counts against its function instead of holding a slot.
func (a *attempt) observeTurnWait(isWaiting bool) {
	change := -1
	if isWaiting {
		change = 1
		if a.slotTimer != nil && a.slotTimer.Stop() {
			<-a.slots
		}
	}
	state := a.getFunctionState(a.job.Function)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	state.waitingCount += change
}
