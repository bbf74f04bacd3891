# A backup restored into a cluster that misread its records

- **Found by** an independent test of the operator's tools.
- **Symptom.** A backup of cluster version 23 restored into a cluster of 7038974d. There a mutation with an idempotency key committed a second time.
- **Cause.** The manifest named the version of each feature that a list in the backup's code knew, and that list ended at version 16.
- **Fix.** The backup of a cluster with an app needs the version of its source, as a segment already did. So no later version can be forgotten.
- **Cost.** It is refused also if the app uses none of the newer formats.
- **Test.** `TestBackupOfAnAppNeedsTheClusterVersionOfItsSource`.
