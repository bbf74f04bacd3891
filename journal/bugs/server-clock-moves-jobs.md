# One server's wrong clock made a job early, or hours late

- **Found:** An independent test of the core, in 2 of 2 runs. On a server that was 120 s behind, `runAfter(100_000)` committed within 15 s. On one that was an hour ahead, `runAt` of 2 s later became due in an hour.
- **Cause:** A delay was added to the server's clock, and a due time before that clock was raised to it. Jobs start by the database's time.
- **Fix:** A due time now says from which reading of the clock its delay counts. If the snapshot is later than that reading, the difference is added. A past instant, and a delay of 0 or less,
  become the server's time if that is within a second of the snapshot, and otherwise the snapshot's.
- **Rejected:** Bounding the lead of a fast server, as retries do. A snapshot may be old, and a job would then be early.
- **Remains:** A delay above 0 is late by the error of a fast server, or of fast timestamps. A TypeScript app gets the fix for delays with its next deploy, since a bundle contains its runtime.
- **Test:** `TestWrongServerClockMakesNoJobEarlyAndMovesNoInstant`, for mutations and actions in both languages.
