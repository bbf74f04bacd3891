# The upgrade ended the change streams of a restored cluster

- **Found by** an independent test of the operator's tools.
- **Symptom.** On a cluster that 7038974d had restored, `readset changes` exited at its first reconnect to a new server, which refuses a position without its cluster.
- **Cause.** The lines of 7038974d name no cluster, and the command forgot its `--cluster` at the first such line. So no consumer could prepare.
- **Fix.** The command keeps the id of its `--cluster`, and the upgrade steps say to pass it.
- **Rejected.** Accepting such a position: it may be one of the original cluster, and the consumer would miss changes without an error.
- **Test.** `TestChangeStreamKeepsItsClusterIDAcrossAServerThatNamesNone`.
