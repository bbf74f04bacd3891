# Recurring jobs kept their old schedules for a second after a deploy

**Found by** an independent test of jobs.

**Symptom.** A deploy ended 370 ms before an occurrence. A new job missed it, and a job whose schedule no longer had it ran.

**Cause.** Due times were computed from the time at which a server compared the stored jobs with the code, which it does once a second.

**Fix.** They are computed from the catalog version, which is a timestamp from just before the deploy took effect. A changed schedule starts no earlier than its old due time or the comparison, since the old one may have run after that timestamp.

**Cost.** A changed job could still miss an occurrence that only its new schedule has, until [a later fix](changed-schedule-skips-occurrence.md).

**Test.** `TestSchedulesChangeAtTheTimeOfTheDeploy`. `TestDeploysSkipNoOccurrence` now also expects the first occurrence.
