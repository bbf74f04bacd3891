package quickjs

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/server/cpuclock"
)

// samplesPerLimit sets how often the watchdog looks at a run. It charges the run for the last interval
// unless it finds it waiting, which spares each storage call two clock reads.
const samplesPerLimit = 50

// watchdog enforces Limits.RunTime. Some built-ins never poll the engine's interrupt handler, but
// no JavaScript runs without touching its heap. So the watchdog revokes access to the arena, and
// the running goroutine faults into VM.Run.
type watchdog struct {
	arena     arena
	limit     time.Duration
	isWaiting atomic.Bool

	mutex     sync.Mutex
	timer     *time.Timer
	isRunning bool // the arena is revoked only while this is set, and unmapped only while it is not
	stopwatch cpuclock.Stopwatch
	runTime   time.Duration
	hasFired  bool
}

func newWatchdog(memory arena, limit time.Duration) *watchdog {
	return &watchdog{arena: memory, limit: limit}
}

func (w *watchdog) start() {
	w.isWaiting.Store(false)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRunning, w.stopwatch, w.runTime = true, cpuclock.Stopwatch{}, 0
	if w.timer == nil {
		w.timer = time.AfterFunc(w.limit/samplesPerLimit, w.takeSample)
	} else {
		w.timer.Reset(w.limit / samplesPerLimit)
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
	if lap := w.stopwatch.TakeLap(); !w.isWaiting.Load() {
		w.runTime += lap
	}
	if w.runTime < w.limit {
		w.timer.Reset(w.limit / samplesPerLimit)
		return
	}
	w.hasFired = true
	w.arena.revokeAccess()
}
