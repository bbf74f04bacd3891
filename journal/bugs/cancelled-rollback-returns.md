# A cancelled rollback became current after a TypeScript deploy through a server of 9c81c87

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. It was a regression of [the second proposal of a rollback](stopped-peer-ends-rollback.md).
- **Symptom.** Version 2 with `--rollback` was paused in its backfill, and version 3 with `--rollback` cancelled it. After the deploy, version 2 resumed and replaced version 3.
  So did one that was paused before its proposal, in 2 of 2 runs; that variant is older.
- **Cause.** The start of an accepted rollback was only in the record until another Go server needed the order, and 9c81c87 drops that field.
- **Fix.** A rollback proposes again only if the record names its version as the latest accepted start. Before its registration returns, a rollback copies that start to the key of start times.
- **Cost.** One more transaction for a rollback. If a peer withdraws the target and a server of 9c81c87 rewrites the record before the second proposal, the rollback exits and must be started again.
  An independent test confirmed that; `TestKnownIssueWithdrawnRollbackExitsAfterAnOldDeploy` shows it. With storage paused just after the activation, SIGTERM took up to 19.8 s instead of 9.9 s, until [a later fix](readiness-check-delays-exit.md).
- **Tests.** `TestCancelledRollbackIsNotProposedAgain`, `TestDelayedRollbackCannotReplaceALaterRollback`. With separate processes, version 2 is now refused in both variants.

## Open: the later rollback ends before the copy

The copy is not atomic with the activation of the record. If the server is killed or loses storage between them, the variant before the proposal remains.
A write before the activation would [order a rollback that was never accepted](refused-rollback-reorders-go-versions.md), and was not built.
An attempt refused a rollback if the record has no start and a later rollback has started, accepted or not. That fixed this case, but also refused the earlier rollback when the later one had been stopped
before its proposal, and so must replace no version. Once 9c81c87 has rewritten the record and deleted its predecessors, the two histories differ only in their timestamps. The change was dropped.
`TestKnownIssueOldServerDropsTheStartOfAnInterruptedRollback` shows it. It was not run with separate processes.

**Since fixed.** [Only a deploy changes the Go version](../go-deploys.md), so a start activates nothing. The order of starts and the tests of that order are gone.
