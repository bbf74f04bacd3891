# Listeners that defer their work start the next stale state

- **Found by:** an independent test of the fix in recovery-callbacks-loop-stale.md.
- **Symptom:** In Node.js, 1,000 listeners each queued a microtask of 2.5 ms, with one write a second. From 15 to 25 s after one stall there were 4,002 calls instead of 10, of which 2,002 were stale, and pushes were 3.4 s old.
  React in Chromium recovered in 3 of 3 runs. `setImmediate` caused the same loop, and so did 999 synchronous listeners of one query.
- **Cause:** `#notifyNextBatch` in registry.ts timed only the synchronous calls, and did not divide the observers of a view. All fitted in one batch, whose work counted as a backlog in `checkDelay`.
- **Attempt (6793602, reverted):** A batch consists of observers, and has a size as well as a deadline. The first has 8. Each further size is scaled to 100 ms by the time from the start of the last batch to its timer, up to 256.
  Against `readset dev`, paused for 1.8 s, all three cases had 10 calls in that interval, and none was stale.
- **Rejected without a trial:** Awaiting a microtask after each listener would miss tasks, and make React render once for each. A minimum of 1 would let an event loop that is busy for other reasons reduce a recovery to a few listeners a second.
- **Why it was reverted:** An independent test showed that it took the fixed cost of a React render for a cost of each listener, so batches stayed at 8. After a pause of 1.8 s, a table of 5,000 rows in Chromium
  recovered in 18.3 s instead of 1.6 s. With a throttled CPU, 1,000 rows of one query showed old and new values together for seconds, without a stale mark. That is worse, and needs only plain use.
- **Tests:** silence.test.ts, the four expected failures that end in "start another stale state". The reverted attempt fixed all but "a few listeners".
  An independent check of those three found that `checkDelay` starts the second stale state, and that it does not with the attempt applied, or with a tenth of the work.
- **Since fixed:** [Freshness is a lease](../freshness-lease.md), which replaced the mechanisms and tests above.
