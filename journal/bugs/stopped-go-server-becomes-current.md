# A stopped server made its Go version current

- **Found by** an independent test of Go upgrades.
- **Symptom.** The first server of a new version got SIGTERM during its backfill. It finished the upgrade within its drain delay and exited. The previous servers
  stopped answering and refused to restart, so no server was left.
- **Cause.** The registration and the catalog's maintenance ran until the drain began.
- **Fix.** Both end at the signal. A change of the catalog checks for that again after storing its record, since storage may have delayed that step.
  The upgrade stays pending, as after a crash.
- **Second fix.** A test of that fix found that a server of 9c81c87 finished the pending upgrade instead, also after a crash. The proposal of a Go upgrade now stores
  its progress in a form that this release cannot decode. Withdrawing the proposal at the signal would not have covered a crash.
- **Cost.** Servers of 9c81c87 log a warning each second while such an upgrade is pending, and do not abandon it. A stopping server no longer continues the schema changes of others. A signal after the activation was sent is one to a current server.
- **Tests.** `TestServerThatIsStoppedDuringItsUpgradeDoesNotActivateIt`, `TestServerThatIsStoppedWhileStorageDelaysItsRecordDoesNotActivateIt`,
  `TestServerOfAnEarlierReleaseCannotReadTheProgressOfAGoUpgrade`.
