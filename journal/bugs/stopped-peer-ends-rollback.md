# Stopping one `--rollback` server in the first Go upgrade ended the other

- **Found by** an independent test of the order of Go versions, in 2 of 2 runs.
- **Symptom.** Two servers with `--rollback` upgraded an app of 9c81c87. After SIGTERM to one, the other exited with "a later deploy replaced this one".
- **Cause.** The stopped server withdraws the target to end the pause. Only a server without the flag proposed it again, since a rollback could not tell the start of a peer from that of another version.
- **Fix.** A rollback proposes again too. That is accepted if the [latest accepted start](refused-rollback-reorders-go-versions.md) is of its own version.
- **Cost.** The remaining server repeats the scans and the pause.
- **Test.** `TestRollbackInTheFirstGoUpgradeContinuesIfAnotherServerIsStopped`. With separate processes, the remaining server now becomes ready.
