# Stalled mutations searched the log of writes every 50 ms

**Found by** a review of [an earlier fix](mutation-waits-for-replaced-key.md). It was not reproduced on real processes.

**Symptom.** By arithmetic: one check of a range takes [about 80 µs](../range-cache.md) per 500 ms of log at 100,000 writes a second, under the mutex that the feed needs. A mutation that waited for a lost region made 60 checks
in the 3 s that the log covers, or about 14 ms. A hundred such mutations a second would have stalled the pushes of all queries.

**Cause.** Each poll of the stalled key also checked the abandoned run's reads against all writes since its snapshot.

**Fix.** The interval between those checks doubles, which leaves 8 of them, or about 1 ms.

**Rejected.** Ending the checks once the feed has passed a fresh stamp. Commits that are too large for an intent arrive out of order, and would be missed.

**Cost.** A change of the reads ends the wait up to twice as late.

**Test.** `TestStalledMutationChecksItsReadsAtDoublingIntervals`.
