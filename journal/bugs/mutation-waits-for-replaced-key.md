# A mutation waited for a locked key that only old data led to

**Found by** an independent test of the fixes to the subscription server.

**Symptom.** A commit pointed a row away from one that is locked in doubt. Mutations that another server got within milliseconds failed with `unavailable` after 10 s.

**Cause.** The first attempt runs at the feed's position, and waited at the locked key without trying a fresh stamp.

**Fix.** The wait also ends when the feed shows a change of the abandoned run's reads. The next run has a fresh stamp, so that happens once.

**Rejected.** A run at a fresh stamp before every wait, which adds a third run to every stalled mutation.

**Cost.** That third run, for a stalled mutation whose reads change.

**Tests.** `TestMutationDoesNotWaitForAKeyThatOnlyOldDataLeadsTo`, `TestStalledMutationRunsAgainOnlyOnceForChangesOfItsReads`.
