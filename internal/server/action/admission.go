package action

import (
	"cmp"
	"sync"

	"github.com/dustin/go-humanize"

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
	// startBytes is the charge for a run until it first reports its memory, or a Go function starts. It covers a VM.
	startBytes = 1 << 20
	// maxStartingJobCount bounds the jobs of a function that have a lease but still wait for a processor. Further jobs stay
	// in the queue, where they need no renewals and another server can take them.
	maxStartingJobCount = 256
	// A function may hold functionShare times the capacity that is still free, and a caller callerShare times. So one function
	// whose service hangs takes at most 3/4 of the capacity, and one caller at most 1/2.
	functionShare, callerShare = 3, 1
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
}

func (a *admission) initialize(limitBytes int) {
	a.limitBytes, a.byFunction, a.byCaller = cmp.Or(limitBytes, DefaultMemoryBytes), map[string]usage{}, map[budget.CallerKey]usage{}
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

// countAdmissible returns how many more runs a holder of held may start. It requires the mutex.
func (a *admission) countAdmissible(held usage, share int) int {
	byCount := (share*(maxRunCount-a.total.runCount) - held.runCount) / (share + 1)
	byBytes := (share*(a.limitBytes-a.total.byteCount) - held.byteCount) / ((share + 1) * startBytes)
	return max(0, min(byCount, byBytes))
}

// addUsage requires the mutex.
func (a *admission) addUsage(holder *Reservation, change usage) {
	holder.held, a.total = holder.held.add(change), a.total.add(change)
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

	held usage // zero after Release; the mutex of admission guards it
}

// CountAdmissibleJobs returns how many jobs of a function ReserveForJob would accept now.
func (r *Runner) CountAdmissibleJobs(functionName string) int {
	r.admission.mutex.Lock()
	defer r.admission.mutex.Unlock()
	held := r.admission.byFunction[functionName]
	return max(0, min(r.admission.countAdmissible(held, functionShare), maxStartingJobCount-held.startingCount))
}

// ReserveForJob returns a Reservation, which the caller must release, or nil if there is no capacity.
func (r *Runner) ReserveForJob(functionName string) *Reservation {
	if r.CountAdmissibleJobs(functionName) == 0 {
		return nil
	}
	reservation, _ := r.reserve(functionName, budget.CallerKey{}) // nil after an error
	return reservation
}

// reserve returns a retryable *function.Error if there is no capacity. caller is zero for a job.
func (r *Runner) reserve(functionName string, caller budget.CallerKey) (*Reservation, error) {
	a := &r.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case a.isClosed:
		return nil, function.NewError(errorcode.Unavailable, "the server is shutting down; the action did not start")
	case a.countAdmissible(a.byFunction[functionName], functionShare) == 0:
		return nil, function.NewError(errorcode.Overloaded, "%d actions are running on this server, %d of them %s; the action did not start",
			a.total.runCount, a.byFunction[functionName].runCount, functionName)
	case caller != (budget.CallerKey{}) && a.countAdmissible(a.byCaller[caller], callerShare) == 0:
		return nil, function.NewError(errorcode.Overloaded, "this caller has %d actions running on this server; the action did not start", a.byCaller[caller].runCount)
	}
	reservation := &Reservation{runner: r, functionName: functionName, caller: caller}
	a.addUsage(reservation, usage{1, startBytes, 1})
	r.runs.Add(1)
	return reservation, nil
}

// AddMemory implements function.ActionHost.
func (s *Reservation) AddMemory(byteCount int) error {
	a := &s.runner.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if s.held.runCount == 0 {
		return errEnded
	}
	if s.held.startingCount > 0 {
		byteCount += baseBytes - startBytes
	}
	if byteCount > 0 && a.total.byteCount+byteCount > a.limitBytes {
		return function.NewError(errorcode.Overloaded, "the actions of this server have used up their memory of %s", humanize.IBytes(uint64(a.limitBytes)))
	}
	a.addUsage(s, usage{byteCount: byteCount, startingCount: -s.held.startingCount})
	return nil
}

// Release frees the capacity. It does nothing if s is nil or released.
func (s *Reservation) Release() {
	if s == nil {
		return
	}
	a := &s.runner.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if s.held.runCount > 0 {
		a.addUsage(s, usage{-s.held.runCount, -s.held.byteCount, -s.held.startingCount})
		s.runner.runs.Done()
	}
}
