# A restore for earlier servers left a pause that stopped actions at the next upgrade

- **Found by** an independent test of the operator's tools.
- **Symptom.** `restore` into a cluster of 7038974d printed that scheduled actions were paused. They ran, `job resume` failed, and after the next upgrade they stopped.
- **Cause.** No cluster version guarded the key of the pause.
- **Fix.** Below version 18, `restore` stores no such key, and prints that actions will run.
- **Test.** `TestRestoreForServersThatCannotPauseLeavesNoPause`.
