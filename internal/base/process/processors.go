package process

import (
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// minCollectionProcessorCount gives a collection one whole processor. With fewer, it takes turns of 10 ms on each of them.
const minCollectionProcessorCount = 4

// collectionProcessorCount is GOMAXPROCS during collectGarbage, and otherwise 0.
var collectionProcessorCount atomic.Int32

// LimitProcessorCount returns count, or the number of processors that a collection has left the process if that is lower.
func LimitProcessorCount(count int) int {
	if limit := int(collectionProcessorCount.Load()); limit > 0 {
		return min(count, limit)
	}
	return count
}

// IsCollecting reports whether the collector occupies the processors that would be idle. Those then take no goroutine from a busy
// processor, so a busy goroutine should call Yield regularly.
func IsCollecting() bool { return collectionProcessorCount.Load() > 0 }

// chooseCollectionProcessorCount returns GOMAXPROCS for a collection. The runtime marks on a quarter of its processors and on every
// processor without other work, whether or not a core is idle, and so stalls all processes that share the cores. So the process keeps
// what it uses, and that quarter or the cores that no other process uses. See journal/collector-cost.md.
func chooseCollectionProcessorCount(usedCores, idleCores float64) int {
	return max(minCollectionProcessorCount, int(math.Ceil(usedCores+max(usedCores/3, idleCores))))
}

// idleMeter measures the cores that the process may use.
type idleMeter struct {
	time     time.Time
	idleTime time.Duration
}

// measureIdleCores returns the mean since the previous call. It reports false if that is unknown.
func (m *idleMeter) measureIdleCores() (idleCores float64, isKnown bool) {
	idleTime, err := getIdleTime()
	if err != nil {
		return 0, false
	}
	previous := *m
	*m = idleMeter{time.Now(), idleTime}
	return max(idleTime-previous.idleTime, 0).Seconds() / m.time.Sub(previous.time).Seconds(), !previous.time.IsZero()
}

// collectGarbage must not run concurrently with itself. GOMAXPROCS cannot change while a collection is in progress.
func collectGarbage(usedCores float64, meter *idleMeter) {
	count := runtime.GOMAXPROCS(0)
	idleCores, isKnown := meter.measureIdleCores()
	if limit := chooseCollectionProcessorCount(usedCores, idleCores); isKnown && limit < count && os.Getenv("GOMAXPROCS") == "" {
		defer restoreProcessorCount(count)
		count = limit
		runtime.GOMAXPROCS(count)
	}
	collectionProcessorCount.Store(int32(count))
	defer collectionProcessorCount.Store(0)
	runtime.GC()
}

// restoreProcessorCount prefers the default, which follows changes of the control group. An app may have set another count.
func restoreProcessorCount(count int) {
	if runtime.SetDefaultGOMAXPROCS(); runtime.GOMAXPROCS(0) != count {
		runtime.GOMAXPROCS(count)
	}
}
