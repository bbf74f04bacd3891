// Package machine runs simulated processes on one thread, under a virtual clock.
//
// A task is a coroutine that runs until it blocks in host.Signal.Wait. Computation takes no virtual
// time; instead, each task starts and resumes after a random delay, so the seed selects the
// interleaving.
//
// The tasks of a killed process are never resumed, not even to run deferred calls. Their stacks
// stay allocated, so a long series of simulations needs one operating system process each.
package machine

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"
)

// maxSchedulingDelay bounds the usual delay before a runnable task runs.
const maxSchedulingDelay = 40 * time.Microsecond

// Driver owns the clock, the random source and the event queue of one simulation.
type Driver struct {
	// Random is the source of every choice in the simulation.
	Random *rand.Rand
	// LongDelayProbability is the chance that a runnable task waits up to MaxLongDelay, as on a
	// busy machine.
	LongDelayProbability float64
	MaxLongDelay         time.Duration

	now          time.Duration
	events       eventQueue
	eventCount   uint64
	processCount uint64
	trace        *xxhash.Digest
	current      *worker // nil outside a task
	idleWorkers  []*worker
	isStopped    bool
	err          error
}

// NewDriver returns a Driver at time 0.
func NewDriver(seed uint64) *Driver {
	return &Driver{Random: rand.New(rand.NewPCG(seed, 0)), trace: xxhash.New()}
}

// Now returns the virtual time. Each call returns a later time than the one before, so times order
// the observations made within one event too.
func (d *Driver) Now() time.Duration {
	d.now++
	return d.now
}

// PeekTime returns the virtual time without advancing it, so that logging does not change a run.
func (d *Driver) PeekTime() time.Duration { return d.now }

// DrawDuration returns a uniformly distributed duration in [minimum, maximum].
func (d *Driver) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(d.Random.Int64N(int64(maximum-minimum)+1))
}

// DrawBool returns true with the given probability.
func (d *Driver) DrawBool(probability float64) bool {
	return probability > 0 && d.Random.Float64() < probability
}

func (d *Driver) drawSchedulingDelay() time.Duration {
	if d.DrawBool(d.LongDelayProbability) {
		return d.DrawDuration(0, d.MaxLongDelay)
	}
	return d.DrawDuration(0, maxSchedulingDelay)
}

// AddToTrace makes data part of the trace hash.
func (d *Driver) AddToTrace(data []byte) {
	_, _ = d.trace.Write(data) // never fails
}

// GetTraceHash returns a hash of the time and process of every event so far, and of the data
// passed to AddToTrace.
func (d *Driver) GetTraceHash() uint64 { return d.trace.Sum64() }

// Stop makes Run return err after the current event. The first call decides.
func (d *Driver) Stop(err error) {
	if !d.isStopped {
		d.isStopped, d.err = true, err
	}
}

// Run processes events until Stop is called. It fails if a task panics, if every task is blocked for
// good, or if the clock passes timeLimit.
func (d *Driver) Run(timeLimit time.Duration) error {
	var record [16]byte
	for !d.isStopped {
		if len(d.events) == 0 {
			return fmt.Errorf("deadlock at %v: no task can run", d.now)
		}
		next := heap.Pop(&d.events).(*event)
		switch {
		case next.action == nil || next.process.isKilled:
		case next.time > timeLimit:
			return fmt.Errorf("the simulation did not finish within %v", timeLimit)
		case next.process.isPaused:
			next.process.deferredEvents = append(next.process.deferredEvents, next)
		default:
			d.now = max(d.now, next.time)
			binary.LittleEndian.PutUint64(record[:], uint64(d.now))
			binary.LittleEndian.PutUint64(record[8:], next.process.id)
			d.AddToTrace(record[:])
			action := next.action
			next.action = nil
			d.runGuarded(next.process, action)
		}
	}
	return d.err
}

// runGuarded turns a panic of action into the result of Run.
func (d *Driver) runGuarded(process *Process, action func()) {
	defer func() {
		if value := recover(); value != nil {
			d.Stop(fmt.Errorf("%s panicked at %v: %v\n%s", process.Name, d.now, value, debug.Stack()))
		}
	}()
	action()
}

type event struct {
	time     time.Duration
	sequence uint64
	process  *Process
	action   func() // nil once the event has run or is cancelled
}

// Stop implements host.Timer.
func (e *event) Stop() bool {
	wasPending := e.action != nil
	e.action = nil
	return wasPending
}

func (d *Driver) enqueue(e *event, delay time.Duration) *event {
	d.eventCount++
	// The limit keeps the sum from overflowing; no simulation lasts that long.
	e.time, e.sequence = d.now+min(max(delay, 0), 1<<62), d.eventCount
	heap.Push(&d.events, e)
	return e
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
