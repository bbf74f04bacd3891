# Mutations that waited for a lock in doubt blocked their other rows

**Found by** an independent check of clients' histories under faults.

**Symptom.** A transaction in doubt had read row 1. With ten calls waiting to write rows 1 and 2, mutations of row 2 alone made
5 commits in 30 s, with a median of 9 s.

**Cause.** Each retry reserved all its keys. The reservation queued behind the lock for 500 ms, aborted every younger transaction
on any of its keys meanwhile, and was repeated at once. A shared lock holds no frontier, so the server did not know of the doubt.

**Fix.** After one failed attempt of recovery, the leader refuses a conflicting reservation and names the locked key. The server
releases its reservations and local queues, and probes that key alone. A group is divided first. Afterwards the waiters may form
groups again. The same case made 277 commits, the slowest in 21 ms.

**Cost.** A waiter resumes up to 400 ms after the lock ends. Other rows can still wait for the 300 to 600 ms until the leader refuses.
One optional wire field, `Failure.locked_key`.

**Tests.** `TestReservationDoesNotQueueBehindALockInDoubt`, `TestMutationsWaitForALockInDoubtWithoutTheirOtherKeys`, and the
simulation scenario `long-outage-with-locks`.
