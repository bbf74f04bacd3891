# Each start of a refused Go upgrade paused the running servers

- **Found by** an independent test of Go upgrades.
- **Symptom.** The first upgrade from 9c81c87 narrowed a type that one of 300,000 rows violated. All servers answered `unavailable` for 1.8 s at each restart of the refused one.
- **Cause.** The scan before [the pause](old-key-unreachable-after-upgrade.md) applied only the checks of unmarshalers. Those of the schema ran in the backfill, during the pause.
- **Fix.** The checks of the backfill also run before the pause. Only a row that is written after that scan can refuse the upgrade during the pause, and the next start finds it earlier.
- **Also fixed.** A server that was stopped during that backfill left the cluster paused. It now withdraws its proposal, and any other server of its version proposes again.
- **Cost.** One more scan of the changed tables in that first upgrade, while the old servers serve.
- **Tests.** `TestFirstGoUpgradeThatItsSchemaRefusesPausesNoServer`, `TestInterruptedFirstGoUpgradeResumesTheOldServers`, `TestFirstGoUpgradeContinuesIfAnotherServerOfItsVersionIsStopped`.
