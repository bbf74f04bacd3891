# The rows that a source had recently deleted were never swept

**Found by** an independent test of merges and snapshots on processes.

**Symptom.** After a merge, none of 4,000 versions was swept in six periods.

**Cause.** A sweep clears the count of aged writes, so its leader waits until the floor has passed them. The target's leader knew only its own writes. Its next sweep had a floor below the source's deletes, and cleared their count.

**Fix.** A merge counts all unswept writes of the source as recent, so they age in a period of the target. That period begins at once if the target has no aged writes.
A frozen region no longer applies measurements or new periods, so all replicas of the target absorb the same buckets.

**Rejected.** Raising the leader's bound at the merge. A sweep that is being proposed has already passed it, and a new leader does not have it.

**Cost.** The source's garbage waits for its second period again.

**Tests.** `TestDeleteInASourceIsSweptWhateverThePeriodOfItsTarget`, `TestSweepOfTheTargetKeepsTheCountOfTheSourcesWrites`, `TestFrozenRegionChangesNothingThatItsTargetAbsorbs`.
