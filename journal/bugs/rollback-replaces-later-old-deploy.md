# A rollback that was still scanning replaced a later build of 9c81c87

- **Found by** an independent test of the order of Go versions, in 5 of 5 runs. It was a regression of [the rule for refused rollbacks](refused-rollback-reorders-go-versions.md).
- **Symptom.** Version 2 was refused, and started again with `--rollback`. During its first scan, version 3 of 9c81c87 became current. Version 2 then replaced it.
- **Cause.** A deploy by 9c81c87 is ordered just after the latest stored start, and that of a rollback was no longer stored before its acceptance.
- **Fix.** The key of start times has one entry for the latest start with `--rollback`. It belongs to no version, so a refused rollback still reorders none.
- **Cost.** One more transaction for each start with `--rollback`.
- **Test.** `TestDelayedRollbackCannotReplaceALaterVersionOfAnEarlierRelease`. With separate processes, version 2 is now refused.
