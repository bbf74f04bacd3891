# `--rollback` did not cancel a Go upgrade in progress

- **Found by** an independent test of functions and deploys.
- **Symptom.** The old servers finished the backfill, activated a version that no server had, and stopped answering.
- **Cause.** A server of the current version returned before it looked at the flag, and any server could activate any version.
- **Fix.** `--rollback` drops a pending Go upgrade and retires its version. Only a server with the new version activates it.
- **Cost.** An upgrade whose servers have all stopped stays pending.
- **Tests.** `TestRollbackCancelsAPendingUpgrade`, `TestOnlyAServerOfTheNewGoVersionActivatesIt`.
