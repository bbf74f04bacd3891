# Uncached queries wait once when a region fails (open)

**Found by** [the tests of lost regions](../lost-regions.md).

**Symptom.** If at least 128 first runs are reading from a region when it fails, other queries that read storage wait for 400 to 650 ms.

**Cause.** Those runs fill the admission window until their permits expire, or the failure is detected.

**Not fixed.** Until then a lost region looks like slow storage, which the window must protect. Since [first runs end at a miss](../first-runs.md), their keys are known before they wait, and a run could give up its permit if its region has been silent for 50 ms. That needs a second, shorter
definition of a stall, and a queue for each region that its first answer releases. On a round trip above that threshold, every queued first run would make an attempt and then be parked. That was judged too much for one delay that is within the promise.

**Test.** `TestKnownIssueUncachedQueryWaitsUntilALostRegionIsDetected`, which is expected to fail.
