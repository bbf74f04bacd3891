# An unchanged Go app missed rows whose key has a normalizing `UnmarshalText`

- **Found by** an independent test of the fixes to functions and deploys.
- **Symptom.** Release 9c81c87 stored the key `Bob@example.com`. After the upgrade, the same argument found no row, and a write created a second one.
- **Cause.** The [fix that calls such decoders](bug-go-text-unmarshaler-skipped.md) checked only new keys for decoding to themselves.
- **Fix.** The first Go upgrade scans these key and index fields, and is refused with a row whose value the decoder changes. A value
  that the decoder refuses passes: its row is readable. The scan precedes the proposal, since an old server would activate a target without it.
- **Cost.** One scan of those tables, and such an app must correct its rows before it upgrades.
- **Open.** The scan misses a key that an old server writes between the scan and the activation.
- **Tests.** `TestFirstGoUpgradeRefusesAKeyThatItsUnmarshalerChanges`, `TestKnownIssueFirstGoUpgradeMissesAKeyWrittenAfterItsScan`.
