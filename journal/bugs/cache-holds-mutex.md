# A full cache, or a reset, stopped all pushes of a server

**Found by.** An independent test of the limits.

**How it showed.** When 5.7 million small ranges first filled a cache of 1 GiB, a subscription to an unrelated row got nothing for 3.3 to 6.6 s. After a reset of a table with 4.8 million cached ranges, it waited for 10 s.

**Cause.** Both held the cache's mutex, which the feed needs, for a time that grew with the cache. Every entry had been read, so CLOCK passed over all of them twice before it evicted one. A reset removed all its segments in one call.
Those two passes also left the entries of idle subscriptions to the idle sweep.

**Fix.** One step handles at most 2,048 segments: in eviction, the idle sweep, a reset, and a fill that overlaps many. After 8,192 visits, an eviction also takes entries that it has aged once, and after as many more, any entry.
A separate bit keeps the entries of queries from the idle sweep. The filter of cached ranges has 64 shards, since its table rehashed in one step.

**Option.** Aging in the background from a threshold was not built. Reads can raise every entry again, so it would still need this bound.

**Result.** The slowest push took 136 ms while the cache filled and 182 ms after the reset, in one run each on three cores of a machine at a load of about 100.

**Cost.** When all entries are recent, about a ninth of them are evicted whether or not they are hot. Each then costs one read.

**Tests.** `TestFirstEvictionVisitsABoundedPartOfTheCache`, `TestIdleSweepKeepsTheEntriesOfQueriesThatEvictionHasAged`, `TestEvictionPrefersEntriesThatAreNotReadAgain` and `TestRangeIsUncachedInBoundedSteps`.
