# Uncached queries wait once when a region fails (open)

**Found by** [the tests of lost regions](../lost-regions.md).

**Symptom.** If at least 128 first runs are reading from a region when it fails, other queries that read storage wait for 400 to 650 ms.

**Cause.** Those runs fill the admission window until their permits expire, or the failure is detected.

**Not fixed.** Until then a lost region looks like slow storage, which the window must protect. Since [first runs end at a miss](../first-runs.md), their keys are known before they wait, and a run could give up its permit if its region has been silent for 50 ms. That needs a second, shorter
definition of a stall, and a queue for each region that its first answer releases. On a round trip above that threshold, every queued first run would make an attempt and then be parked. That was judged too much for one delay that is within the promise.

**Tried:** a load that has had no answer for 50 ms gives up its permit. The test has 3,000 first runs queued for the lost region, on virtual time. The same 3,000 on healthy but slow storage show the cost, as the most loads in progress at once:

| A permit ends after 50 ms | Wait of the other query, ms | Loads at a latency of 150 ms | At 300 ms |
|---|---|---|---|
| Never (today) | 501 | 128 | 256 |
| Always | 251 | 2,736 | 3,000 |
| Only if no other load was answered meanwhile | 251 | 674 | 3,000 |

Both halve the wait, still miss the test's 200 ms, and end admission control where storage is slow. So the queue for each region is needed. It also needs a way to end a permit that does not grow the window, or the
region's first answer would release the whole queue. It was not built.

**Test.** `TestKnownIssueUncachedQueryWaitsUntilALostRegionIsDetected`, which is expected to fail.
