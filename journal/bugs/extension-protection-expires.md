# Rows that awaited a longer lifetime were removed if no server ran

**Found by** an independent test of the operator's tools. No release had this.

**How it showed.** A backup was taken during the rewrite of a longer lifetime, and restored after the former expiry. No server started within `--removal-pause`, and the table then had 0 of its 200,000 live rows, in 5 of 5 runs.
By the code, a live cluster lost them too if its servers were down for an hour, or if the database's time jumped by that much.

**Cause.** Those rows are stored with their old expiry, so only a snapshot protection kept them. It had a deadline, which a server renewed, and it began only with the first step after the activation.

**Fix.** The activation of a catalog version names a timestamp that storage retains while that version is current. It is part of the same compare-and-swap, so nothing renews or releases it.
A restore reads that timestamp from the restored catalog, since an extension may have begun after its full backup.

| Rejected | Why |
|---|---|
| A protection without a deadline, set before the activation and released after the rewrite | A server that dies between two of those steps leaves one that holds all old versions for good |
| The rewrite checks that storage still has its rows | It reports the loss, and does not prevent it |

**Cost.** One field in the system region's state. Old versions stay for as long as the rewrite is unfinished, also without a server.

**Tests.** `TestBackupKeepsTheRowsThatAwaitALongerLifetime`, `TestRestoreOfALogKeepsTheRowsOfAnExtensionAfterItsFullBackup`, `TestStorageKeepsExpiredRowsUntilTheirRewriteEnds`.
