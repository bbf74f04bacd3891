# A reset of 8 million cached ranges stalled their readers for 17 s

**Found by** the first run of [the bounded steps](cache-holds-mutex.md) at the size of one server of the fleet.

**How it showed.** With 8.2 million cached ranges of one table, a subscription to that table got its result 17.2 s after a reset. Unrelated pushes took up to 74 ms on four cores, and up to 300 ms on two.

**Cause.** The frontier of a reset stands still until its ranges are uncached, and each range was removed by a copy of its path in the tree. That took 2 µs, and its garbage kept the collector running.

**Fix.** The span is cut out of the tree at once, by copying its two boundary paths. A task then subtracts the detached ranges from the cache's size and filter, 2,048 at a time. Eviction does that first, so it evicts nothing for their bytes.

**Result.** The subscription got its result after 274 ms, and unrelated pushes took at most 10 ms, in one run on four cores. Eviction needed no change: with 8.3 million ranges and a million evictions, the slowest push took 102 ms on two cores.

**Tests.** `TestResetLeavesItsSegmentsToALaterTask`, `TestDetachingARangeEqualsRemovingItsSegments`, `TestEvictionReleasesDetachedSegmentsBeforeItEvicts`.
