# The first timestamps after an outage were from its start

- **Found by** an independent test of the storage tier, which paused or killed two of three nodes for over 10 s.
- **Symptom.** A query that was sent 13 s after a deadline answered `isPast` with false, in up to 21 of 24 outages. Mutations committed with timestamps from 30 s before they were sent, so `--at` included them.
- **Cause.** Until a new ceiling was logged, the oracle issued the timestamps that were left below the old ceiling. The [guard against a lag](time-stays-behind.md) read the newest answer, which had no lag
  any more when a run at the old timestamp ended. The confirmation of a step had the same race.
- **Fix.** The oracle issues nothing while its clock is over 1 s above the committed ceiling. It counts monotonic time for that, so a paused leader knows it before its next tick. And a process remembers
  up to which time the last lag was skipped.
- **Cost.** The first timestamp after an outage can take 100 ms more. While the system region answers but cannot commit, timestamps stop after about 2 s, where 250,000 more were issued before.
- **Test.** `TestNoTimestampIsFromTheStartOfAnOutage`, `TestRunFromBeforeTheEndOfALagStillSeesTheTimeThatWasSkipped`. The test on processes then had no wrong answer in 10 outages.
