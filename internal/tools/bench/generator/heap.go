package generator

import (
	"runtime"
	"runtime/debug"
)

// minHeapGrowthBytes lasts a worker about a minute. A collection stalls it for 100 ms, which would count as latency.
const minHeapGrowthBytes = 2 << 30

// deferCollections collects now, and lets the heap grow by minHeapGrowthBytes or more before the next time.
func deferCollections() {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	const maxPercent = 1500
	previous := debug.SetGCPercent(maxPercent)
	debug.SetGCPercent(max(previous, min(int(100*minHeapGrowthBytes/statistics.HeapAlloc), maxPercent)))
}
