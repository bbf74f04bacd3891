# An earlier clock step disabled the guard of lifetimes

- **Found:** An independent test of the core. The storage clocks were 45 s ahead for 2 s while the app had no lifetime. After a later deploy of one, a second step was followed at once, and a row with a lifetime of 35 s was gone after 9 s.
- **Cause:** Each store kept its highest measurement of the time, and advanced it also while timestamps stood still. So it stayed ahead by the first step, even across restarts, and the oracle took the second step for a measured outage.
- **Fix:** A stamp replaces the measurement once stamps that are not behind the time of day have arrived for 2 s without a gap. That also voids the earlier reports of other voters, which may have failed since. The clock file follows in both directions.
- **Rejected:** Following every stamp. A store that resumes after a pause first reads stamps from before it, and would forget the outage that it has measured.
- **Cost:** If clocks were behind for so long that a guarded cluster has lost over 10 s, their correction now needs a confirmation. It looks the same as a wrong step after a right correction.
- **Tests:** `TestCorrectedStepLeavesTheGuardIntact`, `TestStampIsCurrentOnlyInASeriesWithoutGapOrLag`, `TestClockFileMeasuresAStopWithinOneBoot`.

## A voter that was down during the correction

- **Found:** An independent test of that fix. A voter was killed during the first step, and returned during the second. Its file was still 40 s ahead, and the oracle took that for a measured outage.
- **Fix:** A measurement carries the timestamp of its last current stamp, also in messages and in the file. The oracle ignores one for which that is over 2 s older than another voter's.
- **Rejected:** Ignoring peers while the leader has a measurement of its own. The returning voter may become the leader, and a leader whose virtual machine was paused has not measured that outage.
- **First encoding:** The whole timestamp added 10 bytes to every batch, and `TestTransactionOfManyPartsDelaysNoOtherTransaction` then measured 41.9 ms against its limit of 40 ms. A batch now has an age in seconds, which is usually 0 and omitted.
  That latency has no margin, also without this fix: 12 seeds gave 36 to 41 ms. A `partWindow` of 2 gave 26 to 29 ms, but was not kept, since the 256 parts of the largest transaction would take 128 round trips between replicas instead of 86.
- **Cost:** A node overwrites its clock file every second or two, without a sync.
- **Test:** `TestVoterThatMissedACorrectionLeavesTheGuardIntact`.

## A voter that returned while timestamps stood still

- **Found:** An independent test of that fix. The voter returned before the corrected clocks had caught up, and a second step expired a row with a lifetime of 30 s after 6 s.
- **Cause:** The timestamp of the last current stamp does not advance while timestamps stand still, so the voter's looked recent.
- **Fix:** While the latest such timestamp is within 10 s of the last skip, which records a lead, the oracle also ignores a measurement whose age is over 2 s above another voter's. No message changes.
- **Rejected:** Comparing ages always. A paused virtual machine has too low an age, and would void the outage that another voter has measured.
- **Test:** `TestVoterThatReturnsWhileTimestampsStandStillLeavesTheGuardIntact`.

## Open: the time stands still after the first step

Without a lifetime, timestamps wait until the corrected clocks have caught up. The same test found that no rate limit refills meanwhile, and a delay of a job does not end either. Two designs were weighed, and neither was built:

- Advance at 90%, as a guarded cluster does. Then the lead lasts ten times as long, during which `isPast` and `runAt` are early. Stalls would become wrong answers.
- Measure limits with the servers' clocks. One fast server could then exceed a limit, and a refusal could no longer be bound to a commit timestamp.

The test is `TestKnownIssueTimeStandsStillAfterACorrectedStep`.
