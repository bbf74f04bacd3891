// Package host is the boundary between protocol logic and the machine: clocks, tasks, blocking
// and randomness. Production uses the operating system. The simulation substitutes a
// single-threaded scheduler with a virtual clock, so that a seed replays a run exactly.
//
// Code that runs in the simulation follows three rules:
//
//  1. It starts tasks only with Host.Go or Host.AfterFunc, and blocks only in Signal.Wait: no go
//     statements, channels, sync.WaitGroup, sync.Cond or package time timers.
//  2. It holds no mutex while it blocks.
//  3. The order of its effects does not depend on map iteration order.
package host

import (
	"math"
	"time"
)

// Forever is a timeout that never expires.
const Forever = time.Duration(math.MaxInt64)

// Host is one process's view of its machine. All methods are safe for concurrent use.
type Host interface {
	// Now returns the monotonic time since the process started.
	Now() time.Duration
	// WallClock returns the time of day. It may step in either direction.
	WallClock() time.Time
	// Go runs task concurrently.
	Go(task func())
	// AfterFunc runs task concurrently after delay, unless the timer is stopped first.
	AfterFunc(delay time.Duration, task func()) Timer
	// NewSignal returns a signal with no pending notification.
	NewSignal() Signal
	// Uint64 returns a random number, which makes a Host a math/rand/v2 Source.
	Uint64() uint64
}

// Timer is a pending Host.AfterFunc call.
type Timer interface {
	// Stop cancels the call and reports whether it was still pending.
	Stop() bool
}

// Signal wakes one waiting task. It stores at most one pending notification.
type Signal interface {
	// Notify never blocks.
	Notify()
	// Wait consumes a notification, or returns false after timeout. One task waits at a time.
	Wait(timeout time.Duration) bool
}

// Sleep blocks the calling task for duration.
func Sleep(h Host, duration time.Duration) {
	h.NewSignal().Wait(duration)
}
