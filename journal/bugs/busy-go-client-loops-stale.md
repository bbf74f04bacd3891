# A busy Go client did not recover from one stall

- **Found by:** an independent test of the clients. The second cause was found by reading the code for the fix.
- **Symptom:** 2,000 subscriptions with callbacks of 2 ms, and one stall of 2.5 s. They alternated between stale and current, or stayed stale, to the end of the run.
- **Causes:**
  1. A timer gave the batches of a recovery half of the callback goroutine, whatever else it had to do.
  2. Each withheld update costs two callbacks, `Changed` and `Stale`, and all were delivered at once. Above a load of 50%, each delivery left a backlog as large as the last.
  3. The timer waited for twice the predicted time of a batch, so one `Stale` callback of 10 s delayed the next batch by 20 s.
- **Fix:** The timer is gone. `runNextBatch` delivers 100 ms of withheld updates, or after the last of them asks for 100 ms of labels. Only the time for which reads wait counts toward the next batch,
  and 1.05 s of it always suffices. A timely label replaces a withheld update, in one callback.
- **Rejected without a trial:** Starting a batch on the answer to a ping. That answer can precede the labels of the last batch.
- **Measured** against `readset dev`, from 10 to 45 s after the start of the stall, one run each:

  | Writes a second | Changing results | Before | After |
  |---|---|---|---|
  | 300 | 2,000 | Stale throughout; queries up to 8 s | Current by 15 s; 91 ms |
  | 360 | 20 | Alternated throughout; 2.5 s | Current by 40 s; 263 ms |
  | 300 | 20 | Current by 20 s; 1.1 s | Current by 30 s; 121 ms |

- **Cost:** On a busy client, results that do not change stay stale for longer, as in the last row.
- **Tests:** `TestRecoveryBesideBusyCallbacksStartsNoOtherStaleState`, `TestSlowStaleCallbacksDoNotPostponeTheRecovery`.
- **Since fixed:** [Freshness is a lease](../freshness-lease.md), which replaced the mechanisms and tests above.
