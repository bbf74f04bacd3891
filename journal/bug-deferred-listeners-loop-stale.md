# Listeners that deferred their work started the next stale state

- **Found by:** an independent test of the fix in bug-recovery-callbacks-loop-stale.md.
- **Symptom:** In Node.js, 1,000 listeners each queued a microtask of 2.5 ms, with one write a second. From 15 to 25 s after one stall there were 4,002 calls instead of 10, of which 2,002 were stale, and pushes were 3.4 s old.
  React in Chromium recovered in 3 of 3 runs. `setImmediate` caused the same loop, and so did 999 synchronous listeners of one query.
- **Cause:** `#notifyNextBatch` in registry.ts timed only the synchronous calls, and did not divide the observers of a view. All fitted in one batch, whose work counted as a backlog in `checkDelay`.
- **Fix:** A batch consists of observers, and has a size as well as a deadline. The first has 8. Each further size is scaled to 100 ms by the time from the start of the last batch to its timer, up to 256.
  Against `readset dev`, paused for 1.8 s, all three cases now have 10 calls in that interval, and none is stale.
- **Rejected without a trial:** Awaiting a microtask after each listener would miss tasks, and make React render once for each. A minimum of 1 would let an event loop that is busy for other reasons reduce a recovery to a few listeners a second.
- **Cost:** More than 8 listeners need several batches, 20 ms apart, however fast they are. `getState()` is current at once. A hidden page throttles its timers, so its further batches have 256 listeners.
- **Tests:** silence.test.ts, "listeners that defer their work" and "the listeners of one query".

## Still open: one batch that defers 2 s of work

The cost of deferred work is known only afterwards. The loop remains if 8 listeners defer about 240 ms each, or if 256 defer about 7.5 ms each after fast listeners or in a hidden page.
The stale marks are then true. The test is the expected failure "one batch of listeners defers enough work" in silence.test.ts.
