# The second Go upgrade checked no rows if an old server finished the first

- **Found by** an independent test of the fixes to functions and deploys.
- **Symptom.** A version with a stricter `UnmarshalText` became current without a scan, and could not read a row.
- **Cause.** A server of 9c81c87 drops `hasExactTypes` from the record that it publishes, and only a later server start restored it.
- **Fix.** A registration restores it whenever it finds its version active, also while another change is pending.
- **Cost.** One more catalog version in that case. If no server of the first version ever becomes ready, the next upgrade still counts as the first.
- **Test.** `TestSecondGoUpgradeChecksRowsIfAnOldServerActivatedTheFirst`.
