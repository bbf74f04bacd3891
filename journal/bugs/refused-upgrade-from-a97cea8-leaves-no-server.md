# A refused first Go upgrade from a97cea8 leaves no server

- **Found by** an independent test of Go upgrades, in 2 of 2 runs.
- **Symptom.** Release a97cea8 stored the key `Bob@x`, whose type has an `UnmarshalText` that converts to lower case. The upgrade was refused, also with `--rollback`, and the old binary never became ready.
- **Cause.** The scan needs upgraded storage, whose protocol a97cea8 lacks. The changelog said to correct the row with the old version.
- **Attempt.** A build let `--allow-breaking` skip the check of keys. With separate processes it became ready, but a delete of the decoded key `bob@x` succeeded and left the row.
  That is [the wrong answer which the check prevents](old-key-unreachable-after-upgrade.md), so the change was dropped.
- **Open.** To recover, correct the row with a new build whose unmarshaler leaves values unchanged, and start the upgrade with a new `App.Version`. That worked with separate processes, and the changelog now says so.
- **Test.** `TestKnownIssueRefusedUpgradeOfFormatVersion1LeavesNoServer`, an expected failure. It covers the refusal, not the old binary.
- **Later:** [A deploy](../go-deploys.md) now makes that upgrade, and the new version can correct the row: `TestKeyThatRefusesTheFirstGoUpgradeCanBeCorrectedByTheNewVersion` replaced that test.
