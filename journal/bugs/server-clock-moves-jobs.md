# One server's wrong clock made a job early, or hours late

- **Found:** An independent test of the core, in 2 of 2 runs. On a server that was 120 s behind, `runAfter(100_000)` committed within 15 s. On one that was an hour ahead, `runAt` of 2 s later became due in an hour.
- **Cause:** A delay was added to the server's clock, and a due time before that clock was raised to it. Jobs start by the database's time.
- **Fix:** A due time now says from which reading of the clock its delay counts. If the snapshot is later than that reading, the difference is added. A past instant, and a delay of 0 or less,
  become the server's time if that is within a second of the snapshot, and otherwise the snapshot's.
- **Rejected:** Bounding the lead of a fast server, as retries do. A snapshot may be old, and a job would then be early.
- **Remains:** A delay above 0 is late by the error of a fast server, or of fast timestamps. A TypeScript app gets the fix for delays with its next deploy, since a bundle contains its runtime.
- **Test:** `TestWrongServerClockMakesNoJobEarlyAndMovesNoInstant`, for mutations and actions in both languages.

## After a pause

- **Found:** An independent test of that fix. After a pause of 5 s, of storage or of the slow server, `runAfter(6000)` committed in 1 s. A lone slow server also started all jobs late by its error.
- **Cause:** A first attempt runs at the newest stamp that the server has seen, which was from before the pause. The runner slept until a due time by its own clock.
- **Fix:** The storage client estimates the database's time: the timestamps of the last second or two in which any arrived, each plus its monotonic age. A delay counts from that estimate if it is later than the clock.
- **Failed attempt:** The runner also woke by that estimate. `TestPromisesHoldUnderFaults` then found a job that ran before its due time by every clock, presumably since timestamps are briefly ahead after a restart of the oracle.
  A job needs both the server's clock and the timestamps again, so a lone slow server starts jobs late (`TestKnownIssueSlowServerClockMakesJobsLate`).
- **Rejected:** A fresh stamp for each delay costs a round trip in a run that may hold a hot key. A limit on the commit's timestamp makes slow mutations run again. The age of the newest stamp alone misses a pause of the server, after which old stamps arrive.
- **Remains:** The estimate is behind by the latency from the oracle, and by a pause that stops the monotonic clock, as that of a virtual machine may. While timestamps stand still it is up to 2 s ahead, which only makes a job late.
- **Tests:** `TestTimeEstimateIncludesAPauseAndFollowsAStandstill`, `TestOldSnapshotOnASlowServerMakesNoJobEarly`, `TestTimestampsThatAreAheadMakeNoJobEarly`.
