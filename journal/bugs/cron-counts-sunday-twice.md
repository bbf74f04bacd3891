# A stepped range of weekdays counted Sunday twice

**Found by** an independent test of jobs.

**Symptom.** `0 6 * * SAT-WED/2` was due on Sunday instead of Monday.

**Cause.** go-cron 0.15.1 stepped through 6, 7, 0, 1, where both 7 and 0 are Sunday.

**Fix.** go-cron 0.19.0. Of 84,240 generated expressions, 106 changed their next 20 due times, each with a stepped range of weekdays.

**Cost.** Another 4,142 are now refused, each with a number outside its field, such as the hours `24-6`. An independent test showed that a deployed bundle with one stops all recurring jobs, with an error in the log, until a corrected deploy.
That was preferred to silent runs on wrong days. A due time that is already stored stays. The changelog has both upgrade steps.

**Test.** `TestCronSchedule`.
