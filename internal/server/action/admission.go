package action

import (
	"cmp"
	"container/list"
	"sync"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

const (
	// DefaultMemoryBytes is the memory of the running actions of a Config that names none.
	DefaultMemoryBytes = 1 << 30
	// maxRunCount bounds the actions of a server, and so their sockets.
	maxRunCount = 10_000
	// baseBytes is the charge for the goroutines and the connection of a run.
	baseBytes = 64 << 10
	// minStartBytes is the least charge for a run until it first reports its memory. It covers a small VM.
	minStartBytes = 1 << 20
	// maxStartingJobCount bounds the jobs of a function that have a lease but still wait for a processor. Further jobs stay
	// in the queue, where they need no renewals and another server can take them.
	maxStartingJobCount = 256
	// A function may hold functionShare times the capacity that is still free, and a caller callerShare times. So one function
	// whose service hangs takes at most 3/4 of the capacity, and one caller at most 1/2.
	functionShare, callerShare = 3, 1
	// functionGrowthShare replaces functionShare for runs that have started. A burst of jobs fills functionShare, and its runs would
	// otherwise grow and finish one at a time.
	functionGrowthShare = 7
)

// usage is what some runs hold.
type usage struct {
	runCount, byteCount int
	startingCount       int // of runs that have not reported their memory
}

// admission limits the runs of a server.
type admission struct {
	limitBytes int

	mutex      sync.Mutex
	isClosed   bool
	total      usage
	byFunction map[string]usage
	byCaller   map[budget.CallerKey]usage
	// See growth.go.
	waiters       list.List    // of *waiter, oldest first
	overdraftRoot *Reservation // nil unless total exceeds limitBytes
	exemptRoots   map[shareKey]*Reservation
}

func (a *admission) initialize(limitBytes int) {
	a.limitBytes, a.byFunction, a.byCaller = cmp.Or(limitBytes, DefaultMemoryBytes), map[string]usage{}, map[budget.CallerKey]usage{}
	a.exemptRoots = map[shareKey]*Reservation{}
}

func (a *admission) close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isClosed = true
}

func (a *admission) getUsage() usage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.total
}

// getStartBytes returns the charge for a run of callee until it first reports its memory. An idle server always admits that charge.
func (a *admission) getStartBytes(callee function.Function) int {
	return min(max(minStartBytes, baseBytes+function.EstimateStartBytes(callee)), a.limitBytes/2)
}

// countAdmissible returns how many more runs of startBytes a holder of held may start. It requires the mutex.
func (a *admission) countAdmissible(held usage, share, startBytes int) int {
	byCount := (share*(maxRunCount-a.total.runCount) - held.runCount) / (share + 1)
	byBytes := (share*(a.limitBytes-a.total.byteCount) - held.byteCount) / ((share + 1) * startBytes)
	return max(0, min(byCount, byBytes))
}

// addUsage requires the mutex.
func (a *admission) addUsage(holder *Reservation, change usage) {
	holder.held, a.total = holder.held.add(change), a.total.add(change)
	holder.root.treeBytes += change.byteCount
	addToEntry(a.byFunction, holder.functionName, change)
	addToEntry(a.byCaller, holder.caller, change)
}

func (u usage) add(change usage) usage {
	return usage{u.runCount + change.runCount, u.byteCount + change.byteCount, u.startingCount + change.startingCount}
}

func addToEntry[Key comparable](entries map[Key]usage, key Key, change usage) {
	entries[key] = entries[key].add(change)
	if entries[key] == (usage{}) {
		delete(entries, key)
	}
}

// Reservation is the capacity for one run.
type Reservation struct {
	runner       *Runner
	functionName string
	caller       budget.CallerKey

	parent *Reservation // of the action that has called this one, or nil
	root   *Reservation // the outermost of those, or this one

	// The mutex of admission guards these.
	held       usage // zero after Release
	childCount int
	treeBytes  int        // of a root and all its descendants
	exemptions []shareKey // of a root: the shares that it exceeds
}

// CountAdmissibleJobs returns how many jobs of callee, which is called functionName, ReserveForJob would accept now.
func (r *Runner) CountAdmissibleJobs(functionName string, callee function.Function) int {
	a := &r.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	held := a.byFunction[functionName]
	return max(0, min(a.countAdmissible(held, functionShare, a.getStartBytes(callee)), maxStartingJobCount-held.startingCount))
}

// ReserveForJob returns a Reservation, which the caller must release, or nil if there is no capacity.
func (r *Runner) ReserveForJob(functionName string, callee function.Function) *Reservation {
	if r.CountAdmissibleJobs(functionName, callee) == 0 {
		return nil
	}
	reservation, _ := r.reserve(functionName, callee, budget.CallerKey{}) // nil after an error
	return reservation
}

// reserve returns a retryable *function.Error if there is no capacity. caller is zero for a job.
func (r *Runner) reserve(functionName string, callee function.Function, caller budget.CallerKey) (*Reservation, error) {
	a := &r.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return nil, function.NewError(errorcode.Unavailable, "the server is shutting down; this request did not start the action")
	}
	reservation, startBytes := &Reservation{runner: r, functionName: functionName, caller: caller}, a.getStartBytes(callee)
	switch {
	case !a.isWithinFunctionShare(reservation, startBytes):
		return nil, function.NewError(errorcode.Overloaded, "%d actions are running on this server, %d of them %s; this request did not start the action",
			a.total.runCount, a.byFunction[functionName].runCount, functionName)
	case !a.isWithinCallerShare(reservation, startBytes), a.exemptRoots[shareKey{caller: caller}] != nil: // its started runs may wait for memory
		return nil, function.NewError(errorcode.Overloaded, "this caller has %d actions running on this server; this request did not start the action", a.byCaller[caller].runCount)
	}
	reservation.root = reservation
	a.admit(reservation, startBytes)
	return reservation, nil
}

// isWithinFunctionShare requires the mutex.
func (a *admission) isWithinFunctionShare(s *Reservation, startBytes int) bool {
	return a.countAdmissible(a.byFunction[s.functionName], functionShare, startBytes) > 0
}

// isWithinCallerShare requires the mutex.
func (a *admission) isWithinCallerShare(s *Reservation, startBytes int) bool {
	return s.caller == (budget.CallerKey{}) || a.countAdmissible(a.byCaller[s.caller], callerShare, startBytes) > 0
}

// admit requires the mutex.
func (a *admission) admit(s *Reservation, startBytes int) {
	a.addUsage(s, usage{1, startBytes, 1})
	s.runner.runs.Add(1)
	if s.parent != nil {
		s.parent.childCount++
	}
}

// Release frees the capacity. It does nothing if s is nil or released.
func (s *Reservation) Release() {
	if s == nil {
		return
	}
	a := &s.runner.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if s.held.runCount == 0 {
		return
	}
	a.addUsage(s, usage{-s.held.runCount, -s.held.byteCount, -s.held.startingCount})
	if s.parent != nil {
		s.parent.childCount--
	}
	if s.root.treeBytes == 0 {
		a.endExemptions(s.root)
	}
	a.serveWaiters()
	s.runner.runs.Done()
}
