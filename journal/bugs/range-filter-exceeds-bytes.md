# The filter of key groups took prefix ranges over 80 bytes

**Found by** the final measurements of a release, and traced by an independent test of the limits.

**How it showed.** `match --shape prefixes` took 82 to 88 bytes an interval, and three shapes missed 50,000 commits a second on busy cores.

**Cause.** Each prefix range has its own group, for which the [filter](../unread-commits.md) took 16 to 32 bytes. Each update of a range also hashed three times and waited for its own cache miss.

**Fix.** A slot has 4 bytes: 24 bits of the hash, since the shard gives the other 8, and a count of up to 255, with a map for more. Tables fill to three quarters. The changes of one read set are prefetched together.
Counting ranges only by index would have undone the filter, and a table of fixed size would fill up.

**Result.** At 10 million intervals, three alternating runs on a busy machine:

| Shape | Bytes | Median replacement before, µs | After |
|---|---|---|---|
| `prefixes` | 86.6 to 74.6 | 65, 59, 62 | 63, 59, 57 |
| `overlapping` | 74.0 to 72.8 | 76, 72, 74 | 61, 55, 74 |
| `crossing` | 76.4, unchanged | 61, 68, 55 | 66, 76, 52 |

So the bytes are certain, and the time is within the noise but for `overlapping`. At 100 million every shape met its bounds, in one run each ([figures](../../docs/performance.md#the-interval-index)). The earlier misses had two or three runs on the same
few cores; I did not repeat the old code alone, so the rate may owe more to that than to this change.

**Test.** `TestPrefixRangesStayWithinTheBytesOfAnInterval`.
