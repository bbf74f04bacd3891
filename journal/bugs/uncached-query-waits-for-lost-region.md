# Uncached queries wait once when a region fails (open)

**Found by** [the tests of lost regions](../lost-regions.md).

**Symptom.** If at least 128 first runs are reading from a region when it fails, other queries that read storage wait for 400 to 650 ms.

**Cause.** Those runs fill the admission window until their permits expire, or the failure is detected.

**Not fixed.** Until then a lost region looks like slow storage, which the window must protect. A window for each region cannot be applied, since a run's keys are not known before it starts.

**Test.** `TestKnownIssueUncachedQueryWaitsUntilALostRegionIsDetected`, which is expected to fail.
