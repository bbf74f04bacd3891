# A Go version that was stopped before its proposal replaced a later one

- **Found by** an independent test of the first Go upgrade from 9c81c87.
- **Symptom.** Version 2 was stopped or killed during its scans or its pause, and version 3 was deployed. A restart of version 2, without `--rollback`, became current and retired version 3.
- **Cause.** A version became a candidate only with its proposal, which follows the scans. The wait for a pending TypeScript deploy had the same gap.
- **Fix.** The server records its version before it scans or waits, so a later proposal retires it.
- **Later.** That record cost a catalog version and left gaps. [A separate key](go-version-ends-in-bundle-load.md) replaced it.
- **Tests.** `TestVersionThatWasStoppedInTheFirstGoUpgradeCannotReplaceALaterOne`, `TestVersionThatWaitedForATypeScriptDeployCannotReplaceALaterOne`.

## Open: a version that never reached storage

No fix is possible that accepts every ordinary upgrade. Take two builds A and B, and two histories:

1. A starts, and ends before its first commit. B becomes current. A starts again, on a new host or container.
2. B becomes current. A starts for the first time, on that host.

The last start must be refused in the first history, and accepted in the second, where it is an ordinary upgrade. But the binary, its flags, its host and the
stored data are equal in both, so any rule decides both alike.

An order of builds, such as their times, is equal in both too, and so refuses the second. A marker file would separate them only on a host that keeps its disk, and
servers have no data directory. A required deploy number would separate them, but would refuse the command lines that 9c81c87 documents.
`TestKnownIssueVersionThatNeverReachedStorageReplacesALaterOne` shows it.

**Since fixed.** [Only a deploy changes the Go version](../go-deploys.md), so a start activates nothing. The order of starts and the tests of that order are gone.
