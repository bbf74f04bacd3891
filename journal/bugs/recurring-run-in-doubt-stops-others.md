# One recurring run in doubt stopped all recurring jobs

**Found by** an independent test of jobs.

**Symptom.** A region lost its majority during one job's run. After the next deploy or restart, another recurring job did not run for 30 s, until that region returned.

**Cause.** No recurring job could run under a new catalog version before one transaction had scanned all their records. That waited for the locked one.

**Fix.** A job runs if its own record matches the current declaration. The comparison reads past locks, and gives each locked record a transaction of its own.

**Cost.** A deploy changes the records in several transactions. `job list` still fails while a job that it must read is in doubt, since it promises one snapshot.

**Test.** `TestRecurringRunInDoubtStopsNoOtherAfterADeploy`.
