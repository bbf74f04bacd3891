# A Go version that was stopped before its proposal replaced a later one

- **Found by** an independent test of the first Go upgrade from 9c81c87.
- **Symptom.** Version 2 was stopped or killed during its scans or its pause, and version 3 was deployed. A restart of version 2, without `--rollback`, became current and retired version 3.
- **Cause.** A version became a candidate only with its proposal, which follows the scans. The wait for a pending TypeScript deploy had the same gap.
- **Fix.** The server records its version before it scans or waits, so a later proposal retires it.
- **Cost.** One more catalog version in those cases. It ends a pause that has no target yet, so a concurrent first upgrade repeats its scans.
- **Tests.** `TestVersionThatWasStoppedInTheFirstGoUpgradeCannotReplaceALaterOne`, `TestVersionThatWaitedForATypeScriptDeployCannotReplaceALaterOne`.

## Open: a version that never reached storage

Such a server leaves no trace, so its restart equals the first start of a new version. Versions are hashes or free text, and have no order.
No fix was tried: it needs an order between builds from outside the cluster. Build times would refuse a legitimate deploy of an earlier build, and reproducible builds have none.
`TestKnownIssueVersionThatNeverReachedStorageReplacesALaterOne` shows it.
