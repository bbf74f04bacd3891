# A lost queue region stopped all recurring jobs that a deploy changed

**Found by** an independent test of jobs.

**Symptom.** A deploy changed a job with an interval of 1 s, and added a daily one whose first run was in a region without a majority. The first did not run for 20 s.

**Cause.** One transaction updated all unlocked jobs, and failed at the key of the daily one.

**Fix.** Each job has its own transaction, and up to 128 run at once.

**Rejected.** Dividing the group after it was blocked: a group that commits just before the loss is known would leave every job locked in doubt.

**Cost.** A deploy costs each server one transaction for each changed job, of which there are at most 512.

**Test.** `TestRecurringJobInALostRegionStopsNoOtherOfItsDeploy`.
