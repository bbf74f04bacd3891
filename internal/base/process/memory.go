package process

import (
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

const (
	// The headroom is the garbage that accumulates between two collections. It is headroomPercent of the live heap, and at
	// least minHeadroomBytes unless that exceeds maxHeadroomPercent. That exception is lifted for fastAllocationTime after an
	// adjustmentInterval that has allocated fastAllocationBytes, as in a bulk job: a small heap would be collected ten times a second.
	fastAllocationBytes = 24 << 20
	fastAllocationTime  = 2 * time.Second
	headroomPercent     = 60
	maxHeadroomPercent  = 200
	minHeadroomBytes    = 320 << 20
	minLiveBytes        = 4 << 20 // as the runtime assumes
	// backstopPercent relates the runtime's own heap goal to the headroom. The runtime starts at 70% of its goal or later, so
	// it collects only if the headroom is overrun between two measurements.
	backstopPercent = 160
	// maxAdvanceDivisor bounds the part of the headroom by which a collection starts early.
	maxAdvanceDivisor = 3
	// adjustmentInterval is how long the collector's settings may lag behind the memory outside the Go heap.
	adjustmentInterval = 100 * time.Millisecond
	// marginDivisor sets the part of a budget that covers that lag, and the runtime's overshoot of its limit. The overshoot is what
	// a process allocates while its collector waits for a processor, whatever its budget. So a small budget has minMarginBytes,
	// up to the part that maxMarginDivisor sets.
	marginDivisor, maxMarginDivisor = 10, 6
	minMarginBytes                  = 160 << 20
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
	time             time.Time
	cpuTime          time.Duration
	liveHeapBytes    int64
	objectBytes      int64 // live or not
	freeBytes        int64 // of the heap, and not returned to the system
	allocatedBytes   int64 // since the start of the process
	collectionCount  uint64
	runtimeBytes     int64 // what the runtime counts against its memory limit
	residentBytes    int64 // also has the program's text and the heaps of TypeScript; 0 without /proc
	isAllocatingFast bool
}

func measureMemoryUsage() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	self, _ := procfs.Self()
	status, _ := self.Stat()
	return memoryUsage{
		time:            time.Now(),
		cpuTime:         GetCPUTime(),
		liveHeapBytes:   int64(samples[0].Value.Uint64()),
		objectBytes:     int64(samples[5].Value.Uint64()),
		freeBytes:       int64(samples[6].Value.Uint64()),
		allocatedBytes:  int64(samples[1].Value.Uint64()),
		collectionCount: samples[2].Value.Uint64(),
		runtimeBytes:    int64(samples[3].Value.Uint64() - samples[4].Value.Uint64()),
		residentBytes:   int64(status.ResidentMemory()),
	}
}

func (u memoryUsage) getExternalBytes() int64 { return max(u.residentBytes-u.runtimeBytes, 0) }

// getTotalBytes includes the pages that the runtime has allocated and not touched.
func (u memoryUsage) getTotalBytes() int64 { return u.runtimeBytes + u.getExternalBytes() }

func (m Memory) getMarginBytes() int64 {
	return max(m.BudgetBytes/marginDivisor, min(minMarginBytes, m.BudgetBytes/maxMarginDivisor))
}

// computeLimitBytes returns the argument of debug.SetMemoryLimit for a process with externalBytes outside the runtime.
func (m Memory) computeLimitBytes(externalBytes int64) int64 {
	return max(m.BudgetBytes-m.getMarginBytes()-externalBytes, 0)
}

// collectorSettings are derived from one memoryUsage.
type collectorSettings struct {
	headroomBytes int64
	gcPercent     int // for debug.SetGCPercent
}

func (m Memory) computeSettings(usage memoryUsage) collectorSettings {
	liveBytes := max(usage.liveHeapBytes, minLiveBytes)
	headroomBytes := max((liveBytes-m.CacheBytes)*headroomPercent/100, minHeadroomBytes)
	if !usage.isAllocatingFast {
		headroomBytes = min(headroomBytes, liveBytes*maxHeadroomPercent/100)
	}
	return collectorSettings{
		headroomBytes: headroomBytes,
		gcPercent:     int(backstopPercent*headroomBytes/liveBytes + 1),
	}
}

// smoothAllocation returns the next mean of the bytes that an adjustmentInterval allocates. The results of a herd are one burst, from
// which a collection must not be predicted: it would start just when the herd needs the processors. See journal/herd-passes.md.
func smoothAllocation(meanBytes, lastBytes int64) int64 {
	const intervalCount = 10
	return meanBytes + (lastBytes-meanBytes)/intervalCount
}

// isCollectionDue reports whether a collection must start now to end within the headroom, given the garbage so far, the bytes
// that a recent adjustmentInterval has added to it, and the duration of the last collection.
func (s collectorSettings) isCollectionDue(garbageBytes, recentBytes int64, collectionTime time.Duration) bool {
	expectedBytes := recentBytes * int64(collectionTime/adjustmentInterval+1)
	return garbageBytes+min(expectedBytes, s.headroomBytes/maxAdvanceDivisor) >= s.headroomBytes
}

// adjustCollector never returns. It starts each collection itself, so that collectGarbage can choose its processors, and no
// goroutine has to assist. GOGC replaces the headroom. measure returns the current usage.
func (m Memory) adjustCollector(measure func() memoryUsage) {
	hasFixedPercent := os.Getenv("GOGC") != ""
	var current collectorSettings
	var fastAllocationEnd time.Time
	var recentBytes int64
	var previous, collected memoryUsage // the last measurement, and the first after the last collection
	var isCollecting atomic.Bool
	var meter idleMeter              // guarded by isCollecting
	var collectionTime time.Duration // likewise
	for ticker := time.NewTicker(adjustmentInterval); ; <-ticker.C {
		wasCollecting, usage := isCollecting.Load(), measure()
		if !previous.time.IsZero() && usage.allocatedBytes-previous.allocatedBytes >= fastAllocationBytes {
			fastAllocationEnd = usage.time.Add(fastAllocationTime)
		}
		usage.isAllocatingFast = usage.time.Before(fastAllocationEnd)
		settings := m.computeSettings(usage)
		// The call stops the world, so an unchanged setting is not repeated.
		if settings.gcPercent != current.gcPercent && !hasFixedPercent {
			debug.SetGCPercent(settings.gcPercent)
		}
		if usage.collectionCount != collected.collectionCount {
			collected = usage
		}
		garbageBytes := usage.allocatedBytes - collected.allocatedBytes
		recentBytes = smoothAllocation(recentBytes, usage.allocatedBytes-previous.allocatedBytes)
		if !hasFixedPercent && !wasCollecting && settings.isCollectionDue(garbageBytes, recentBytes, collectionTime) {
			usedCores := (usage.cpuTime - previous.cpuTime).Seconds() / usage.time.Sub(previous.time).Seconds()
			isCollecting.Store(true)
			go func() {
				defer isCollecting.Store(false)
				collectGarbage(usedCores, &meter)
				collectionTime = time.Since(usage.time)
			}()
		}
		current, previous = settings, usage
	}
}
