# A rollback between two builds of 9c81c87 let a refused Go version become current

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs.
- **Symptom.** Version 1 of 9c81c87 ran, and the new version 2 was refused. Version 3 of 9c81c87 was deployed and rolled back. A restart of version 2 replaced version 1.
- **Cause.** That release stores no start, so version 1 kept the one from before version 2.
- **Fix.** A retired version with neither a start nor a [tombstone](go-version-returns-after-101-upgrades.md) was deployed after the last stored start. The active version is then ordered after all stored starts.
- **Cost.** Until the first upgrade is proposed, each attempt reads one key for each retired version, at most 202.
- **Test.** `TestRollbackByAnEarlierReleaseReplacesAStoppedVersion`. With separate processes, version 2 is now refused.

## Open: two rollbacks that restore the record

Binaries of 9c81c87 roll back from version 1 to the retired version 0, and then to version 1, while no newer server starts. The record then differs only in the ID of its release.
Two TypeScript deploys that restore the bundle leave the same record, and must not replace version 2, so no rule on the record separates the two.
Nor can other keys: that release writes none for a rollback, and its maintenance deletes the earlier records within seconds.
`TestKnownIssueTwoOldRollbacksDoNotReplaceAStoppedVersion` shows it. It was not run with separate processes.

**Since fixed.** [Only a deploy changes the Go version](../go-deploys.md), so a start activates nothing. The order of starts and the tests of that order are gone.
