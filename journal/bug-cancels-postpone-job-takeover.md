# Cancellations postponed the takeover of a dead server's jobs

**Found by** an independent test of jobs. After a kill of the server that ran jobs, an app scheduled 20 and canceled the oldest every 700 ms.
None ran for 14 s, until the cancellations ended. No job was lost or repeated.

**Cause.** A standby took each change of the oldest due job as progress of another server, and restarted its timer. A cancellation makes the same change.

**Fix.** A scan cannot tell the two apart, so a standby attempts the oldest job if it is a second overdue, at most once a second.
It takes over if that attempt commits. In the same case, the first job ran after 0.9 to 1.0 s (three runs).

**Cost.** While the active server is over a second behind, each standby repeats the work of up to one job a second. The job still commits once.
An attempt that loses to a cancellation of its own job delays the takeover by another second.

**Test.** `TestCancellationsDoNotPostponeTakeover`.
