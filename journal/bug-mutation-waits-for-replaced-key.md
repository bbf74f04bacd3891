# A mutation waits for a locked key that only old data leads to (open)

**Found by** an independent test of the fixes to the subscription server.

**Symptom.** A commit pointed a row away from one that is locked in doubt. Mutations that another server got within milliseconds failed with `unavailable` after 10 s.

**Cause.** The first attempt runs at the feed's position, and waits at the locked key without trying a fresh stamp.

**Not fixed.** A run at a fresh stamp before the wait adds a third run to every stalled mutation, which `TestMutationsWaitForAStalledRegionOutsideTheirFunction` forbids. Waking on a change of the abandoned run's reads would avoid that, and has not been tried.

**Test.** `TestKnownIssueMutationWaitsForAKeyThatOnlyOldDataLeadsTo`, which is expected to fail.
