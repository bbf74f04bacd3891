# Cancellations postponed the takeover of a dead server's jobs

**Found by** an independent test of jobs. After a kill of the server that ran jobs, an app scheduled 20 and canceled the oldest every 700 ms.
None ran for 14 s, until the cancellations ended. No job was lost or repeated.

**Cause.** A standby took each change of the oldest due job as progress of another server, and restarted its timer. A cancellation makes the same change.

**First attempt.** A standby tried the oldest job once a second, and took over if that committed. A second test canceled jobs faster than an
attempt could commit. Every probe lost, and the takeover came after 12 to 15 s.

**Fix.** A scan cannot tell the two apart, so a server that finishes jobs over 500 ms late writes a heartbeat key. A standby takes over when the oldest job
is a second overdue and that key is a second old. The probe is removed.

**Rejected.** Probing a later job. That also wins against a healthy server with a backlog, so every standby would repeat its work.

**Cost.** Up to four small commits a second while a server is behind, and a second read in each look of a standby. Beside an active server of an earlier release that is behind, standbys take over needlessly.

**Tests.** `TestCancellationsDoNotPostponeTakeover`, `TestCancellationsThatOutrunEveryAttemptDoNotPostponeTakeover`, `TestStandbyRunsNoJobOfAServerThatIsBehind`.
