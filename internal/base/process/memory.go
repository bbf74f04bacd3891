package process

import (
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

const (
	// maxGCPercent halves the collector's default work, and the time in which it takes every idle processor.
	maxGCPercent = 200
	// minHeadroomBytes is the garbage that may accumulate beside a cache that is most of the heap.
	minHeadroomBytes = 512 << 20
	// adjustmentInterval is how long the collector's settings may lag behind the memory outside the Go heap.
	adjustmentInterval = 100 * time.Millisecond
	// marginDivisor sets the part of a budget that covers that lag, and the runtime's overshoot of its limit.
	marginDivisor = 10
)

// Memory describes the memory of a process. See journal/memory-budget.md.
type Memory struct {
	// BudgetBytes is the resident memory that the collector keeps the process within.
	BudgetBytes int64
	// CacheBytes is the capacity of a cache without pointers. Marking it costs little, so it gets no headroom.
	CacheBytes int64
}

// GetDefaultBudgetBytes returns 80% of the memory of the process's control group, or else of the machine.
// The rest is for the kernel's socket buffers and page cache.
func GetDefaultBudgetBytes() (int64, error) {
	totalBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("get the size of the machine's memory: %w", err)
	}
	return int64(totalBytes / 5 * 4), nil
}

// memoryUsage is one measurement of the process.
type memoryUsage struct {
	liveHeapBytes int64
	runtimeBytes  int64 // what the runtime counts against its memory limit
	residentBytes int64 // also has the program's text and the heaps of TypeScript; 0 without /proc
}

func measureMemoryUsage() memoryUsage {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	self, _ := procfs.Self()
	status, _ := self.Stat()
	return memoryUsage{
		liveHeapBytes: int64(samples[0].Value.Uint64()),
		runtimeBytes:  int64(samples[1].Value.Uint64() - samples[2].Value.Uint64()),
		residentBytes: int64(status.ResidentMemory()),
	}
}

// computeSettings returns the arguments of debug.SetGCPercent and debug.SetMemoryLimit.
func (m Memory) computeSettings(usage memoryUsage) (gcPercent int, limitBytes int64) {
	headroomBytes := max((usage.liveHeapBytes-m.CacheBytes)*maxGCPercent/100, minHeadroomBytes)
	gcPercent = int(min(100*headroomBytes/max(usage.liveHeapBytes, 1)+1, maxGCPercent))
	externalBytes := max(usage.residentBytes-usage.runtimeBytes, 0)
	return gcPercent, max(m.BudgetBytes-m.BudgetBytes/marginDivisor-externalBytes, 0)
}

// adjustCollector never returns. GOGC replaces its percentage, and GOMEMLIMIT can lower its limit.
func (m Memory) adjustCollector() {
	maxLimitBytes, hasFixedPercent := debug.SetMemoryLimit(-1), os.Getenv("GOGC") != ""
	var currentPercent int
	var currentLimitBytes int64
	stepBytes := max(m.BudgetBytes/64, 1)
	for ticker := time.NewTicker(adjustmentInterval); ; <-ticker.C {
		gcPercent, limitBytes := m.computeSettings(measureMemoryUsage())
		limitBytes = min(limitBytes/stepBytes*stepBytes, maxLimitBytes)
		// Each of these calls stops the world, so an unchanged setting is not repeated.
		if gcPercent != currentPercent && !hasFixedPercent {
			debug.SetGCPercent(gcPercent)
		}
		if limitBytes != currentLimitBytes {
			debug.SetMemoryLimit(limitBytes)
		}
		currentPercent, currentLimitBytes = gcPercent, limitBytes
	}
}
