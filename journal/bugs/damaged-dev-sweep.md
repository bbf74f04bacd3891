# A single replica opened a truncated write-ahead log

**Found by** an independent test of damaged disks. Of 95 damaged copies of a `readset dev` directory, 9 gave wrong data and 1 a panic.

**Cause.** Besides that of [manifest-bit-flip.md](manifest-bit-flip.md): any end of the last segment counted as torn, and no peer had heard the sync count.

**Fix.** After each sync of the open segment, its length and checksum go to `INVENTORY-TAIL`. None of 111 damaged copies was then wrong, after SIGTERM or after SIGKILL.

At first that record was not synced, so after a power loss it was only a lower bound, and damage to the latest frames still looked like a torn end. It is now synced before
the acknowledgement. The two syncs must be in series: a record that became durable first would make a node with a torn frame refuse to start.
A finished segment also gets its entry in `INVENTORY` before the first append to the next one replaces that record.

**Cost.** Each sync of the log is two syncs of the disk. In three alternating runs on a busy machine with a shared ext4 disk:

| | One sync | Two syncs |
|---|---|---|
| Median append of 4 KiB | 0.26, 0.26, 0.26 ms | 0.56, 0.53, 0.50 ms |
| Median answer to `recordCheckpoint`, `readset-bench dispatch --scale 0.02` on 4 cores | 7.7, 5.9, 7.1 ms | 8.5, 10.6, 13.2 ms |
| Claim to board p99, in the same runs | 58, 38, 36 ms | 50, 55, 62 ms |

The machine's other load rose during those runs. Appends also wait for one save of `INVENTORY` at each checkpoint. A disk counts as slow at half the time per sync.

**Tests.** `TestStoreWithADamagedFileIsRefusedOrComplete`, `TestSegmentTruncatedAfterAPowerLossIsRefused`, `TestSegmentTruncatedAfterAPowerLossDuringItsReplacementIsRefused`,
and for the other direction `TestStoreOpensAfterAPowerLossAtEveryPoint`.
