# A changed recurring job skipped the occurrence during a restart

**Found by** an independent test of jobs.

**Symptom.** A deploy moved a daily job to 07:50, and the only server stopped at once. It started at 07:50:01, and the job was due the next day.

**Cause.** A changed schedule started when a server compared the job with the code. [The earlier fix](recurring-jobs-follow-deploy-late.md) chose that because
a version's timestamp precedes its activation: starting there could repeat an occurrence that both schedules have.

**Fix.** The stored schedule and due time tell exactly which occurrences the job has passed since that timestamp. The new schedule starts at the last of them, or at the timestamp.

**Cost.** One parse of the stored schedule for each changed job.

**Test.** `TestChangedScheduleIsDueAfterAnOutageThatFollowsTheDeploy`.
