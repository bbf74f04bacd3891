# A cron job lost runs when daylight saving began

- **Found by** an independent test of functions and deploys.
- **Symptom.** In Cairo, `0 6 30 4 *` was due a year late. In Chicago, `*/15 2 * * *` lost three of four runs.
- **Cause.** The cron library steps through local midnights that may not exist, and fires at most one skipped time.
- **Fix.** The library matches clock readings in UTC only. `GetNextTime` searches each period of constant offset, and maps skipped and
  repeated readings itself.
- **Test.** `TestCronScheduleAcrossChangesOfOffset` compares the due times around changes in six zones with a walk over every quarter of an hour.
