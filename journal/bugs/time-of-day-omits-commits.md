# `--at` omitted earlier commits while timestamps were ahead of the clocks

- **Found by** an independent test of the storage tier. The storage clocks were 40 s ahead for 2 s, in a cluster without lifetimes.
- **Symptom.** `export --at` and `restore --at` a later time of day had 1 of 11 rows, without an error. The status was healthy.
- **Cause.** Timestamps stand still until the clocks have caught up. Only a [lag](time-stays-behind.md) was recorded, and the oracle compared the time of day with its clock, not with its last timestamp.
- **Fix.** A lead of over 10 s is a problem in the status. The oracle logs a skip to its last timestamp, which moves nothing, and makes servers refuse the times of day before it, also after a failover.
  A continuous backup stores the last skip in the name of a file, and `restore` refuses the times of day before it.
- **Failed attempt.** The backup first recorded only the lead that it saw. An independent test then restored wrong rows for a time between the step and its correction, and after a lead or a lag during which the backup was down.
- **Rejected.** A field in each segment, as for a lag: the segments with the commits of a time can follow it by hours. The backup's own clock as the reference: a wrong one would refuse every time of day.
- **Cost.** The status is unhealthy until the clocks have caught up. A lead of up to 10 s is not recorded, as for a lag. After a skip, also that of `confirm-clock`, every earlier time of the archive needs a timestamp, which the error names.
- **Test.** `TestLeadOfTimestampsIsReportedAndRecorded`, `TestTimeOfDayIsRefusedBeforeASkipThatTheBackupDidNotWitness`.

## A lead that ended with a forward step

- **Found by** an independent test of that fix. The clocks were 60 s behind for 30 s. `--at` a time in that period then had 60 rows where 20 had been sent.
- **Cause.** Only the timestamp at which the time stood still was recorded. The correction stepped over the times of day at which those commits were made.
- **Fix.** If the oracle's clock is over 10 s beyond a last timestamp that is within 10 s of the last skip, the leader logs a skip to that clock before it raises the ceiling. That needs no state, so it also holds after a failover.
- **Cost.** An outage of over 10 s directly after a skip is recorded as another skip.
- **Test.** `TestLeadThatEndsWithAForwardStepIsRecorded`.

## A correction after the clocks had caught up

- **Found by** a review of that fix. Clocks that stay behind until they have caught up with the timestamps look right from then on. Their correction was followed like any forward step, and `--at` a time in between had later commits.
- **Fix.** The oracle logs a skip for every forward step of over 10 s that it follows, as `confirm-clock` does for the others. Either the clocks were wrong before it, or they are wrong now.
  A step is a lead over the voters' monotonic clocks, so a stop, pause, failover or reboot is none.
- **A trap.** A lead was recorded only if it exceeded the last skip by 10 s. A step ahead that is undone after 2 s would thus have had only its start recorded. So the last timestamp is now recorded whenever a lead starts or ends.
  That also covers the timestamps that were issued while the time stood almost still, which could exceed the skip before.
- **Cost.** A suspension of all voters' machines stops their monotonic clocks, and counts as a step: earlier times then need the timestamp that the error names. `--follow-clock-steps`, which is meant for such machines, therefore records no forward step.
- **No fix is possible** for a correction that no monotonic clock sees: a slew changes that clock too, and a [reboot of all storage machines](step-during-stop-is-followed.md) ends it. A time of day is only as exact as the storage clocks.
  Steps of up to 10 s stay unrecorded on purpose: the quorum's clock moves by the voters' skew whenever one fails, which would refuse all earlier times.
- **Test.** `TestLateCorrectionOfSlowClocksIsRecorded`, `TestSkipCoversAllTimestampsOfALead`, `TestOutageWithoutAClockStepRecordsNoSkip`. With four real nodes, 12 pauses, stops and reboots of 13 s left an earlier time of day accepted.

## An outage during an upgrade counts as a step (open)

- **Found by** an independent test of that fix. An oracle of 7038974d was paused for 13 s, while the other two nodes were upgraded. In 2 of 4 runs, `--at` then refused all earlier times of day.
- **Cause,** from the code. The old oracle resumes, and answers with a stamp from before its pause. It sends no measurement, so the new nodes take that stamp for the present, and the 13 s for a step.
- **Rejected, by argument.** Ignoring a measurement that no current stamp has confirmed. The nodes cannot tell a stale stamp from a fresh one before a real step, and an unrecorded step gives a wrong export instead of a refusal.
  Nodes that reboot in turn while a step awaits its confirmation also have only such measurements, and would follow it.
- **Test.** `TestKnownIssueOutageDuringAnUpgradeIsRecordedAsAClockStep` starts the nodes with such a measurement.
