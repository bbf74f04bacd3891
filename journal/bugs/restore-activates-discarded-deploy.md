# A restored cluster finished the deploy that the restore was to discard

- **Found:** An independent test of backups. The bad version went live in the restored cluster, and its lifetime removed all 100,000 rows.
- **Cause:** The restored catalog had the pending target, and servers continue any target, as after the death of a server.
- **Fix:** A target that was proposed before the restored time is abandoned, and `restore` says so.
- **Cost:** One point read for each step of a backfill.
- **Test:** `TestDeployThatARestoreContainsIsCanceled`.
