# A Go upgrade never ended after a new server restarted

- **Found:** An independent test of the manual's caveats. About 80% of the writes to the table were refused meanwhile.
- **Cause:** The new server waited 3 s to take over the check of the queue, and an old server ended the enforcement after the same 3 s.
- **Fix:** That check needs no owner. Its progress is committed conditionally, so several servers may run it.
- **Test:** `TestLastCheckOfAnUpgradeDoesNotWaitForItsPreviousOwner`.
