// Package process keeps a node's process within its memory budget, and holds the settings of the collector and the operating
// system with which it runs faster. No setting changes what the node does, so one that the system refuses is ignored.
// journal/process-settings.md has the measurements.
package process

import (
	"runtime"
	"sync"
)

// mutexProfileFraction samples one in so many waits for a mutex, for /debug/pprof/mutex.
const mutexProfileFraction = 100

var tuning sync.Once

// Tune applies the settings, and keeps the process within its memory from then on. Call it before the heap grows.
// Only the first call has an effect.
func Tune(memory Memory) {
	tuning.Do(func() {
		tuneSystem()
		runtime.SetMutexProfileFraction(mutexProfileFraction)
		if y, err := newYielder(); err == nil {
			processYielder.Store(y)
		}
		g := newGuard(memory, newGuardedRuntime())
		processGuard.Store(g)
		go memory.adjustCollector(g.refresh)
	})
}
