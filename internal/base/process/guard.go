package process

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The parts of a process have limits of their own, whose sum exceeds a small budget, and the collector frees only garbage. So the
// guard measures the held bytes: the resident memory that no collection would free. As those approach the collector's limit, the
// caches shrink, then large allocations are refused, and at last new small ones. See journal/memory-guard.md.

const (
	// maxReclaimTime bounds the wait of a reservation, since the collection of a large heap takes seconds.
	maxReclaimTime = 3 * time.Second
	// maxReclaimCount bounds the collections that a reservation waits for. The first may have begun before its request.
	maxReclaimCount = 2
	// minCacheDivisor sets the part of its capacity that a Cache keeps.
	minCacheDivisor = 8
)

// Cache is memory that the process takes back when it needs it for other work.
type Cache interface {
	// GetUsedBytes returns the size of its entries.
	GetUsedBytes() int
	// SetLimitBytes evicts entries beyond limitBytes, now and later. Calls do not overlap.
	SetLimitBytes(limitBytes int)
}

type guardedCache struct {
	Cache
	capacityBytes   int64
	collectionCount uint64
	collectedBytes  int64 // GetUsedBytes soon after that collection
	limitBytes      int64 // of the last call of SetLimitBytes
}

// guardedRuntime is what a guard uses of the Go runtime.
type guardedRuntime struct {
	measure  func() memoryUsage
	setLimit func(limitBytes int64)
	collect  func(releasesPages bool)
}

func newGuardedRuntime() guardedRuntime {
	maxLimitBytes := debug.SetMemoryLimit(-1) // GOMEMLIMIT
	return guardedRuntime{
		measure:  measureMemoryUsage,
		setLimit: func(limitBytes int64) { debug.SetMemoryLimit(min(limitBytes, maxLimitBytes)) },
		collect: func(releasesPages bool) {
			if releasesPages {
				debug.FreeOSMemory()
			} else {
				runtime.GC()
			}
		},
	}
}

// guard keeps the held bytes of a process within its budget. It is safe for concurrent use.
type guard struct {
	memory  Memory
	runtime guardedRuntime
	// Above these held bytes the caches shrink, large reservations are refused, and small reservations are refused.
	cacheThreshold, largeThreshold, smallThreshold int64
	// maxResidentBytes bounds the resident memory after an immediate request.
	maxResidentBytes int64

	isFull atomic.Bool
	// availableBytes and immediateBytes may be reserved before the next measurement: in all, and by immediate requests.
	availableBytes, immediateBytes atomic.Int64
	heapReservedBytes              atomic.Int64 // since the last collection, which could not count them
	pendingBytes                   atomic.Int64 // of immediate requests, until they are allocated

	reclaimMutex sync.Mutex // guards caches and serializes their calls; taken before mutex
	caches       []*guardedCache

	mutex          sync.Mutex
	usage          memoryUsage   // the last measurement
	collectionTime time.Time     // of the first measurement after the last collection
	limitBytes     int64         // of the runtime
	awaitedBytes   int64         // of the reservations that wait
	reclaimed      chan struct{} // nil unless a reclaim is in progress
}

// processGuard is nil until Tune, and every reservation then succeeds.
var processGuard atomic.Pointer[guard]

func newGuard(memory Memory, runtime guardedRuntime) *guard {
	marginBytes := memory.getMarginBytes()
	limitBytes := memory.BudgetBytes - marginBytes
	return &guard{
		memory: memory, runtime: runtime, limitBytes: -1, maxResidentBytes: limitBytes + marginBytes/4,
		cacheThreshold: limitBytes - marginBytes, largeThreshold: limitBytes - marginBytes/2, smallThreshold: limitBytes,
	}
}

// IsMemoryFull reports whether the process has no memory for large work. It is for callers that cannot wait.
func IsMemoryFull() bool {
	g := processGuard.Load()
	return g != nil && g.isFull.Load()
}

// TryReserveHeap is ReserveHeap, but reports false instead of waiting.
func TryReserveHeap(byteCount int) bool {
	g := processGuard.Load()
	return g == nil || g.tryReserve(memoryRequest{byteCount: int64(byteCount)})
}

// ReserveHeap reports whether the process has room for the Go heap to grow by byteCount. It may wait for a collection.
// A reservation needs no release, since the next collection measures what remains of it.
func ReserveHeap(byteCount int) bool {
	return processGuard.Load().reserve(memoryRequest{byteCount: int64(byteCount)})
}

// AwaitHeap repeats ReserveHeap until that succeeds, or returns the cause with which ctx has ended.
func AwaitHeap(ctx context.Context, byteCount int) error {
	for !ReserveHeap(byteCount) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(adjustmentInterval):
		}
	}
	return nil
}

// AllocateHeap is ReserveHeap for one large allocation, for which it also makes room among the resident pages. It calls
// allocate unless it reports false.
func AllocateHeap(byteCount int, allocate func()) bool {
	return processGuard.Load().allocate(memoryRequest{byteCount: int64(byteCount)}, allocate)
}

// AllocatePages is AllocateHeap for pages outside the Go heap, which it overwrites to make them resident. isSmall admits them
// beyond the threshold of large work.
func AllocatePages(pages []byte, isSmall bool) bool {
	const pageBytes = 4 << 10
	g := processGuard.Load()
	return g == nil || g.allocate(memoryRequest{byteCount: int64(len(pages)), isMapped: true, isSmall: isSmall}, func() {
		for offset := 0; offset < len(pages); offset += pageBytes {
			pages[offset] = 0
		}
	})
}

// AddCache lets the process shrink cache, whose limit is capacityBytes, until remove has returned.
func AddCache(cache Cache, capacityBytes int) (remove func()) {
	if g := processGuard.Load(); g != nil {
		return g.addCache(cache, int64(capacityBytes))
	}
	return func() {}
}

func (g *guard) addCache(cache Cache, capacityBytes int64) (remove func()) {
	added := &guardedCache{Cache: cache, capacityBytes: capacityBytes, limitBytes: capacityBytes}
	g.reclaimMutex.Lock()
	defer g.reclaimMutex.Unlock()
	g.caches = append(g.caches, added)
	return func() {
		g.reclaimMutex.Lock()
		defer g.reclaimMutex.Unlock()
		g.caches = slices.DeleteFunc(g.caches, func(other *guardedCache) bool { return other == added })
	}
}

type memoryRequest struct {
	byteCount         int64
	isMapped, isSmall bool
	// isImmediate means that the bytes become resident at once, faster than the collector could make room.
	isImmediate bool
}

func (g *guard) allocate(request memoryRequest, allocate func()) bool {
	request.isImmediate = true
	if !g.reserve(request) {
		return false
	}
	if g != nil {
		defer g.finishAllocation(request) // also after a fault
	}
	allocate()
	return true
}

func (g *guard) finishAllocation(request memoryRequest) {
	if !request.isMapped {
		g.heapReservedBytes.Add(request.byteCount)
	}
	g.pendingBytes.Add(-request.byteCount)
}

// tryReserve takes no lock.
func (g *guard) tryReserve(request memoryRequest) bool {
	availableBytes := g.availableBytes.Add(-request.byteCount)
	if request.isSmall {
		availableBytes += g.smallThreshold - g.largeThreshold
	}
	switch {
	case availableBytes < 0:
	case !request.isImmediate:
		g.heapReservedBytes.Add(request.byteCount)
		return true
	case g.immediateBytes.Add(-request.byteCount) >= 0:
		g.pendingBytes.Add(request.byteCount)
		return true
	default:
		g.immediateBytes.Add(request.byteCount)
	}
	g.availableBytes.Add(request.byteCount)
	return false
}

func (g *guard) reserve(request memoryRequest) bool {
	if g == nil || g.tryReserve(request) {
		return true
	}
	timeout := time.NewTimer(maxReclaimTime)
	defer timeout.Stop()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for reclaimCount := 0; !g.reserveAfterMeasuring(request); reclaimCount++ {
		// Small work does not wait for a collection that is unlikely to help.
		if reclaimCount == maxReclaimCount || request.isSmall && g.getHeldBytes(0) > g.smallThreshold {
			return false
		}
		g.awaitedBytes += request.byteCount
		reclaimed := g.startReclaim()
		g.mutex.Unlock()
		select {
		case <-reclaimed:
		case <-timeout.C:
			reclaimCount = maxReclaimCount - 1
		}
		g.mutex.Lock()
		g.awaitedBytes -= request.byteCount
	}
	return true
}

// reserveAfterMeasuring requires the mutex. Unlike tryReserve, it can give a request the memory that the Go heap might have grown into.
func (g *guard) reserveAfterMeasuring(request memoryRequest) bool {
	g.measure()
	if request.isImmediate {
		g.immediateBytes.Store(g.maxResidentBytes - g.usage.getTotalBytes() - g.pendingBytes.Load())
		defer g.publishLimits()
	}
	return g.tryReserve(request)
}

// refresh measures the process, and returns the measurement. The caller repeats it at each adjustmentInterval.
func (g *guard) refresh() memoryUsage {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.measure()
	// Only a collection shows that memory has become free, and refused work causes none.
	if g.isFull.Load() && g.usage.time.Sub(g.collectionTime) >= maxReclaimTime {
		g.startReclaim()
	}
	return g.usage
}

// measure requires the mutex.
func (g *guard) measure() {
	previousCount := g.usage.collectionCount
	g.usage = g.runtime.measure()
	if g.usage.collectionCount != previousCount {
		g.collectionTime = g.usage.time
		g.heapReservedBytes.Store(0)
		go g.resizeCaches()
	}
	g.publishLimits()
}

// getHeldBytes requires the mutex. It assumes that up to newLiveBytes of what was allocated after the last collection are live.
func (g *guard) getHeldBytes(newLiveBytes int64) int64 {
	garbageBytes := max(g.usage.objectBytes-g.usage.liveHeapBytes-newLiveBytes, 0)
	return g.usage.getTotalBytes() + g.pendingBytes.Load() - g.usage.freeBytes - garbageBytes
}

// publishLimits requires the mutex.
func (g *guard) publishLimits() {
	usage, stepBytes := g.usage, max(g.memory.BudgetBytes/64, 1)
	externalBytes := usage.getExternalBytes() + g.pendingBytes.Load()
	// The call stops the world, so an unchanged limit is not repeated.
	if limitBytes := g.memory.computeLimitBytes(externalBytes) / stepBytes * stepBytes; limitBytes != g.limitBytes {
		g.limitBytes = limitBytes
		g.runtime.setLimit(limitBytes)
	}
	g.isFull.Store(g.getHeldBytes(0) > g.largeThreshold)
	g.availableBytes.Store(g.largeThreshold - g.getHeldBytes(g.heapReservedBytes.Load()))
	g.immediateBytes.Store(g.maxResidentBytes - externalBytes - max(usage.runtimeBytes, g.limitBytes))
}

// startReclaim requires the mutex. It returns a channel that is closed after the caches have shrunk and a collection has ended.
func (g *guard) startReclaim() <-chan struct{} {
	if g.reclaimed == nil {
		g.reclaimed = make(chan struct{})
		releasesPages := g.usage.getTotalBytes()+g.pendingBytes.Load()+g.awaitedBytes > g.maxResidentBytes
		go func() {
			g.resizeCaches()
			g.runtime.collect(releasesPages)
			g.mutex.Lock()
			defer g.mutex.Unlock()
			close(g.reclaimed)
			g.reclaimed = nil
		}()
	}
	return g.reclaimed
}

// resizeCaches gives each cache what it had at the last collection, plus the distance of the held bytes from cacheThreshold. Its size
// since then would count an eviction twice, because the held bytes fall only with the next collection.
func (g *guard) resizeCaches() {
	g.reclaimMutex.Lock()
	defer g.reclaimMutex.Unlock()
	g.mutex.Lock()
	spareBytes, collectionCount := g.cacheThreshold-g.getHeldBytes(0)-g.awaitedBytes, g.usage.collectionCount
	g.mutex.Unlock()
	for _, cache := range g.caches {
		if cache.collectionCount != collectionCount {
			cache.collectionCount, cache.collectedBytes = collectionCount, int64(cache.GetUsedBytes())
		}
		limitBytes := min(max(cache.collectedBytes+spareBytes, cache.capacityBytes/minCacheDivisor), cache.capacityBytes)
		if limitBytes != cache.limitBytes {
			cache.limitBytes = limitBytes
			cache.SetLimitBytes(int(limitBytes))
		}
	}
}
