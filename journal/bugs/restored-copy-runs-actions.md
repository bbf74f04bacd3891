# A restored copy called real services

- **Found:** An independent test of the manual's caveats. The advice to omit the variables key did not stop a job whose URL was in its arguments.
- **Cause:** Every server starts its job runner, and `job cancel` needs a server.
- **Fix:** A restore pauses scheduled actions until `readset job resume`. They stay due, so `ReadsetJobsOverdue` fires if the command is forgotten, and servers log it.
- **Rejected:** Pausing only the jobs in the backup. Recurring actions, and scheduled mutations that schedule actions, would still call out.
- **Cost:** One more step in a recovery.
- **Test:** `TestRestoredClusterRunsScheduledActionsOnlyAfterResume`.
