# A refused `--rollback` let a plain restart replace a later Go version

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. It was a regression of [the key of start times](go-version-ends-in-bundle-load.md).
- **Symptom.** A row refused versions 2 and 3, and then version 2 with `--rollback`. The row was deleted and version 3 became current. Version 2 replaced it without the flag.
- **Cause.** A rollback advanced the stored start of its version before it was accepted.
- **Fix.** The record names the version of the latest accepted start, `GoStartVersion`, and only that changes a stored start. The rule is:
  1. A version is ordered by its first start. Storing that affects no other version.
  2. A start is accepted when it publishes a record: it proposes its version, joins its pending upgrade, or confirms it with `--rollback`.
  3. A rollback is ordered by its own start, which becomes that of its version only once it is accepted.
  4. An accepted start replaces every version that started before it, permanently.
- **Also changed.** A rollback that joins a pending upgrade lists the earlier versions as retired, since a server of 9c81c87 may drop its start from the record.
- **Cost.** One more field in the record.
- **Tests.** `TestRefusedRollbackKeepsTheOrderOfVersions`, `TestRollbackThatJoinsAnUpgradeRetiresEarlierVersions`. `TestRandomStartsFollowTheOrderOfVersions` compares
  sequential starts with a model of the rule; 1 of its 40 seeds fails without the fix. With separate processes, version 2 is now refused.
- **A weakened test.** Since the same change, `TestVersionThatWaitedForATypeScriptDeployCannotReplaceALaterOne` cancelled its server before it could propose, and so passed
  without the wait. It now allows two attempts, and fails 10 of 10 runs with the wait removed.
