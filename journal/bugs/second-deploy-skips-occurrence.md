# A second deploy skipped the first occurrence of a job

**Found by** an independent test of the [fix for changed schedules](changed-schedule-skips-occurrence.md).

**Symptom.** A deploy changed a schedule, and the only server stopped at once. It restarted after the occurrence, and got an unrelated deploy at once. The job did not run, in 5 of 5 runs.

**Cause.** A schedule started at the timestamp of the catalog version under which a server first stored it. No server had stored it under the first version.

**Attempt (519911f, reverted).** A server compared the jobs with the code when it started, instead of a second later. The same case then ran its job in 3 of 3 runs.
That was chance: an independent test saw the skip in 19 of 20 rounds on one core, and 3 of 6 on four. By reading, the comparison preceded the first stamp, and found no new version.
No earlier comparison helps if the second version is current before any server has run.

**Fix.** The catalog record holds the version since which each job has had its schedule. A deploy inherits the entries of unchanged schedules, and the others get the version that activates them.
A schedule starts there.

**Cost.** An optional field of about 85 bytes for each recurring job; the format version is the same. A server of 9c81c87 drops the field when it deploys, and the schedules then start at that deploy or the next, as before.

**Test.** `TestScheduleAppliesFromTheDeployThatIntroducedIt`. With separate processes, a server was killed once it was ready, and a new Go version started after the occurrence.
The job ran once, and not at all without the fix; one run each.

## Open: the second deploy changes the schedule again

The occurrence belongs to a schedule that is then neither in the code nor in a stored job. The catalog could keep that schedule, but the stored job does not tell whether a server ran it:
after schedules A, B and A, it has schedule A in both cases. That needs a version in the stored job too, and was not built.
`TestKnownIssueSecondScheduleChangeSkipsAnOccurrence` shows it.

An independent test of the fix found the reverse, also in 9c81c87. If the version that no server applied had removed or rescheduled the job, its stored due time passes, and it runs under the next version.
That looks like a run which was due before the removal, and must not be skipped. Telling them apart needs the time of each removal, which the catalog does not keep.
`TestKnownIssueRedeclaredJobRunsAnExtraOccurrence` shows it.

**Since fixed.** A deploy [stores the schedules that it replaces](../go-deploys.md#recurring-jobs). Both expected failures became assertions in `job/outage_test.go`.
