# One caller's costly re-runs delayed another caller's cheap one

- **Found by** an independent test of the subscription server.
- **Symptom.** Beside 250 queries of 30 ms on the same row, a one-row query was pushed up to 6.6 s late.
- **Cause.** All re-runs of a commit or herd shared one first-in, first-out flow.
- **Fix.** Such a flow is a multilevel feedback queue (`batch/level.go`). A caller's re-runs move to the next level after 25, 100 and 400 ms of its
  backlog have run. A shared query takes the lowest level of its first four callers. Resets, deploys and parked queries use the same levels.
- **Not chosen.** A lower threshold for slow queries only moves the problem to more, cheaper ones. A flow for each caller would let a herd take all
  processors. Round-robin by caller would give a caller with many queries one re-run per pass under repeated writes.
- **Cost.** A re-run may be queued up to three more times. A flow with jobs at all four levels is entitled to a whole processor instead of a quarter.
  In five alternating runs of `readset-bench hot --subscribers 20000 --herd-sockets 3000` on four cores of a busy machine, the last personalized delivery took
  1.08 to 1.69 s for single writes, against 0.93 to 1.40 s at 9c81c87, and 1.13 to 1.42 s against 1.16 to 1.86 s for repeated ones. The builds also differ in other fixes.
- **Tests.** `TestCostlyRerunsOfOneCallerDelayNoOtherReaderOfTheRow` in `internal/server/scheduler`.
