# Jobs that waited for a lost region stopped all jobs

**Found by** an independent check of clients' histories under faults.

**Symptom.** With 600 due jobs for a region without a majority, a job for a healthy region had not run after 60 s.

**Cause.** Each job kept one of 128 slots for its timeout of 10 s, and then moved the scan of the queue back to its key.
The scan also stopped at a queue key that a transaction in doubt had locked, which a unit test confirmed.

**Fix.**

- `TryTransact` ends at a key that is stalled, whether read or written, or locked in doubt. The runner keeps only the job's key and
  the cause, and checks each distinct cause once a second.
- Retries start beside the scan, and do not move it.
- A job whose commit waits for 500 ms releases its slot. That covers the time before the server knows of the stall.
- The scan ignores locks, and gives each locked key an attempt of its own.

The healthy job then ran after 23 ms.

**Failed attempt.** A blocked job may have been canceled, so each got another attempt every 10 s. Over a two-minute outage with
1,466 such jobs, the server's heap goal grew from 42 to 115 MiB. With eight such attempts a second, it went from 29 to 30 MiB.

**Cost.** A blocked job resumes up to 1 s after the recovery. While commits are slow, more than
128 of them can be in flight.

**Tests.** `TestManyJobsOnStalledRegionDelayNoOther`, `TestLockInDoubtOnOneJobDelaysNoOther`,
`TestBlockedJobsAreRecheckedInTurnAtABoundedRate`, `TestLongOutageDelaysOnlyItsOwnKeys`.
