package process

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	mebibyte          = int64(1 << 20)
	testCacheCapacity = 256 * mebibyte
)

// modelProcess is a process of 1 GiB with a full cache. A collection takes collectionTime.
type modelProcess struct {
	*guard
	collectionTime time.Duration

	modelMutex                             sync.Mutex
	cacheBytes, cacheLimitBytes            int64
	otherLiveBytes, mappedBytes            int64
	garbageBytes, freeBytes, measuredBytes int64 // the last is the live heap at the last collection
	runtimeLimitBytes                      int64
	collectionCount                        uint64
}

func runModelProcess(t *testing.T, body func(t *testing.T, p *modelProcess)) {
	synctest.Test(t, func(t *testing.T) {
		p := &modelProcess{collectionTime: 100 * time.Millisecond, cacheBytes: testCacheCapacity, cacheLimitBytes: testCacheCapacity, otherLiveBytes: 100 * mebibyte}
		p.guard = newGuard(Memory{BudgetBytes: gibibyte}, guardedRuntime{
			measure: p.measureModel, collect: p.collect,
			setLimit: func(limitBytes int64) { p.update(func() { p.runtimeLimitBytes = limitBytes }) },
		})
		defer p.addCache(p, testCacheCapacity)()
		p.collectAndRefresh()
		body(t, p)
		time.Sleep(time.Minute) // for a collection in progress
	})
}

func (p *modelProcess) update(change func()) {
	p.modelMutex.Lock()
	defer p.modelMutex.Unlock()
	change()
}

func (p *modelProcess) measureModel() (usage memoryUsage) {
	p.update(func() {
		usage = memoryUsage{time: time.Now(), liveHeapBytes: p.measuredBytes, freeBytes: p.freeBytes, collectionCount: p.collectionCount}
		usage.objectBytes = p.cacheBytes + p.otherLiveBytes + p.garbageBytes
		usage.runtimeBytes = usage.objectBytes + p.freeBytes
		usage.residentBytes = usage.runtimeBytes + p.mappedBytes
	})
	return usage
}

func (p *modelProcess) collect(releasesPages bool) {
	time.Sleep(p.collectionTime)
	p.update(func() {
		p.freeBytes, p.garbageBytes, p.measuredBytes = p.freeBytes+p.garbageBytes, 0, p.cacheBytes+p.otherLiveBytes
		if p.collectionCount++; releasesPages {
			p.freeBytes = 0
		}
	})
}

func (p *modelProcess) collectAndRefresh() {
	p.collect(true)
	p.refresh()
	synctest.Wait()
}

func (p *modelProcess) GetUsedBytes() (usedBytes int) {
	p.update(func() { usedBytes = int(p.cacheBytes) })
	return usedBytes
}

func (p *modelProcess) SetLimitBytes(limitBytes int) {
	p.update(func() {
		evictedBytes := max(p.cacheBytes-int64(limitBytes), 0)
		p.cacheLimitBytes, p.cacheBytes, p.garbageBytes = int64(limitBytes), p.cacheBytes-evictedBytes, p.garbageBytes+evictedBytes
	})
}

// grow makes the request's bytes resident if its reservation succeeds.
func (p *modelProcess) grow(request memoryRequest) bool {
	defer synctest.Wait()
	addBytes := func() {
		if request.isMapped {
			p.update(func() { p.mappedBytes += request.byteCount })
		} else {
			p.update(func() { p.otherLiveBytes += request.byteCount })
		}
	}
	if request.isImmediate {
		return p.allocate(request, addBytes)
	}
	isReserved := p.reserve(request)
	if isReserved {
		addBytes()
	}
	return isReserved
}

func TestReservationsStayWithinTheBudget(t *testing.T) {
	const stepBytes = 20 * mebibyte
	for _, request := range []memoryRequest{
		{byteCount: stepBytes}, {byteCount: stepBytes, isImmediate: true}, {byteCount: stepBytes, isImmediate: true, isMapped: true},
	} {
		runModelProcess(t, func(t *testing.T, p *modelProcess) {
			p.garbageBytes = 500 * mebibyte // up to the collector's limit
			p.refresh()
			var totalBytes int64
			for ; p.grow(request); totalBytes += stepBytes {
				require.LessOrEqual(t, p.runtimeLimitBytes+p.mappedBytes, p.maxResidentBytes)
				if request.isImmediate {
					require.LessOrEqual(t, p.measureModel().residentBytes, p.maxResidentBytes)
				}
				require.LessOrEqual(t, p.cacheBytes+p.otherLiveBytes+p.mappedBytes, p.largeThreshold)
			}
			require.Equal(t, testCacheCapacity/minCacheDivisor, p.cacheBytes, "nothing is refused before the cache has shrunk")
			require.Equal(t, 640*mebibyte, totalBytes)
			require.True(t, p.grow(memoryRequest{byteCount: stepBytes, isImmediate: true, isMapped: true, isSmall: true}))
		})
	}
}

func TestConcurrentReservationsCountBeforeTheyAreResident(t *testing.T) {
	runModelProcess(t, func(t *testing.T, p *modelProcess) {
		request := memoryRequest{byteCount: 400 * mebibyte, isImmediate: true}
		require.True(t, p.reserve(request))
		require.False(t, p.reserve(request))
	})
}

func TestCacheShrinksOnlyWhileItsMemoryIsNeeded(t *testing.T) {
	runModelProcess(t, func(t *testing.T, p *modelProcess) {
		p.otherLiveBytes = p.cacheThreshold - 100*mebibyte
		for range 3 {
			p.collectAndRefresh()
			require.Equal(t, 100*mebibyte, p.cacheLimitBytes)
		}
		p.otherLiveBytes = 0
		p.collectAndRefresh()
		require.Equal(t, testCacheCapacity, p.cacheLimitBytes)
	})
}

func TestIdleProcessFindsThatItIsNoLongerFull(t *testing.T) {
	runModelProcess(t, func(t *testing.T, p *modelProcess) {
		p.otherLiveBytes = gibibyte
		p.collectAndRefresh()
		require.True(t, p.isFull.Load())
		startTime := time.Now()
		require.False(t, p.reserve(memoryRequest{byteCount: mebibyte, isMapped: true, isSmall: true}))
		require.Equal(t, startTime, time.Now(), "small work does not wait")
		p.otherLiveBytes, p.garbageBytes = 0, p.garbageBytes+gibibyte
		for p.isFull.Load() {
			require.Less(t, time.Since(startTime), maxReclaimTime+time.Second)
			time.Sleep(adjustmentInterval)
			p.refresh()
		}
	})
}

func TestSlowCollectionDoesNotDelayARefusal(t *testing.T) {
	runModelProcess(t, func(t *testing.T, p *modelProcess) {
		p.collectionTime = 20 * time.Second
		startTime := time.Now()
		require.False(t, p.reserve(memoryRequest{byteCount: 700 * mebibyte}))
		require.Equal(t, maxReclaimTime, time.Since(startTime))
	})
}
