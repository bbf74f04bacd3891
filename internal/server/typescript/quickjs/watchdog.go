package quickjs

import (
	"sync"
	"sync/atomic"
	"time"
)

// samplesPerLimit is how many times the watchdog must find a run busy before it stops the run.
// Sampling spares each storage call two clock reads, and a pause of the process counts only once.
const samplesPerLimit = 20

// watchdog enforces Limits.RunTime. Some built-ins never poll the engine's interrupt handler, but
// no JavaScript runs without touching its heap. So the watchdog revokes access to the arena, and
// the running goroutine faults into VM.Run.
type watchdog struct {
	arena     arena
	interval  time.Duration
	isWaiting atomic.Bool

	mutex           sync.Mutex
	timer           *time.Timer
	isRunning       bool // the arena is revoked only while this is set, and unmapped only while it is not
	busySampleCount int
	hasFired        bool
}

func newWatchdog(memory arena, limit time.Duration) *watchdog {
	return &watchdog{arena: memory, interval: limit / samplesPerLimit}
}

func (w *watchdog) start() {
	w.isWaiting.Store(false)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRunning, w.busySampleCount = true, 0
	if w.timer == nil {
		w.timer = time.AfterFunc(w.interval, w.takeSample)
	} else {
		w.timer.Reset(w.interval)
	}
}

// stop reports whether the arena was revoked.
func (w *watchdog) stop() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRunning = false
	w.timer.Stop()
	return w.hasFired
}

func (w *watchdog) takeSample() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isRunning {
		return
	}
	if !w.isWaiting.Load() {
		w.busySampleCount++
	}
	if w.busySampleCount < samplesPerLimit {
		w.timer.Reset(w.interval)
		return
	}
	w.hasFired = true
	w.arena.revokeAccess()
}
