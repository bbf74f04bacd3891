# A single replica opened a truncated write-ahead log

**Found by** an independent test of damaged disks. Of 95 damaged copies of a `readset dev` directory, 9 gave wrong data and 1 a panic.

**Cause.** Besides that of [bug-manifest-bit-flip.md](bug-manifest-bit-flip.md): any end of the last segment counted as torn, and no peer had heard the sync count.

**Fix.** After each sync of the open segment, its length and checksum go to `INVENTORY-TAIL`. That write is not synced, so it is exact after a kill and a lower bound after a
power loss. None of 111 damaged copies was then wrong, after SIGTERM or after SIGKILL. The cost is one `pwrite` and one more CRC for each sync.

**Still open.** Damage to the open segment together with a power loss is detected only by peers (`TestKnownIssueSegmentTruncatedAfterAPowerLossOpens`). A record that a sync has finished can only be written
after it, so making it durable before the acknowledgement takes a second sync in series for every commit. That was not built.

**Test.** `TestStoreWithADamagedFileIsRefusedOrComplete`.
