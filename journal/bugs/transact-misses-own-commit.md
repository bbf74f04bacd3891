# An internal transaction did not recognize its own commit

**Found by** a review of the callers of `Transact`.

**Symptom.** After a failover, `job cancel` failed although it had canceled the job.

**Cause.** The attempt after an unknown outcome saw the first one's writes, and failed before it reached the request's record.

**Fix.** `Transact` looks the record up before it reports an unknown outcome. The run that commits is then not the last, so the callers that keep values of a run were checked: the import keeps only those of complete runs, and the recurring jobs are compared once more after a commit.

**Cost.** One lookup after such a failure, and one read after each change of the recurring jobs.

**Test.** `TestCancelWithALostOutcomeSucceeds`.
