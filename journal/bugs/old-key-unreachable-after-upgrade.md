# An unchanged Go app missed rows whose key has a normalizing `UnmarshalText`

- **Found by** an independent test of the fixes to functions and deploys.
- **Symptom.** Release 9c81c87 stored the key `Bob@example.com`. After the upgrade, the same argument found no row, and a write created a second one.
- **Cause.** The [fix that calls such decoders](go-text-unmarshaler-skipped.md) checked only new keys for decoding to themselves.
- **Fix.** The first Go upgrade scans these key and index fields, and is refused with a row whose value the decoder changes. A value
  that the decoder refuses passes: its row is readable. The scan precedes the proposal, since an old server would activate a target without it.
- **Second fix.** That scan missed a key that an old server wrote before the activation. The new server now publishes a record of format
  version 3, under which every release answers `unavailable`, and scans again. The pause ends with the activation or the refusal, and when the server is stopped.
  With separate processes of 9c81c87 and 500,000 rows, a key written behind the first scan refused the upgrade, and the old server resumed.
- **Rejected.** A target that old servers lack the code for: their writes would refuse the upgrade or fail for good, instead of being retried.
  A single scan under the pause: each restart of a refused server would stop the cluster.
- **Cost.** Two scans of those tables, once. The second is an outage: 1.2 s in that run, on two cores. It also covers a backfill of the same upgrade,
  and lasts until a restart if the new server is killed. Such an app must correct its rows before it upgrades.
- **Later.** A [refusal by the new schema](refused-go-upgrade-pauses-servers.md) still came during the pause.
- **Also fixed.** The record of a refused version had format version 2, which stopped the running servers of a97cea8. A copy of a record now keeps its format.
- **Tests.** `TestFirstGoUpgradeRefusesAKeyThatItsUnmarshalerChanges`, `TestFirstGoUpgradeChecksEveryKeyThatAnOldServerCanWrite`,
  `TestInterruptedFirstGoUpgradeResumesTheOldServers`, `TestGoAppOfFormatVersion1UpgradesWithoutAScan`.
