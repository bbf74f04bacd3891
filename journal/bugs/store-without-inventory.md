# A damaged store of an earlier release opened unchecked

**Status:** fixed. Every such store now counts as a copy, which replaced the check of file times below ([copied-stores.md](../copied-stores.md)).

**Found by** the developer of the inventory in [manifest-bit-flip.md](manifest-bit-flip.md).

**Cause.** Earlier releases record nowhere how much of a file they have synced, so the first start after an upgrade had nothing to compare with.

**Fix.** Two checks need no such record:

- The oldest log that the MANIFEST needs must exist, and the sequence numbers of the batches must continue from the MANIFEST through the logs. A gap of up to 16
  is accepted, since an ingestion takes numbers that no log has. The log with the very number in the MANIFEST cannot be required: the flush during an open names one that no file has.
- The sync counts of the write-ahead log must continue that of the checkpoint. That shows a lost first segment, and a checkpoint that Pebble's log has lost.

**Result.** The sweep of [damaged-file-sweep.md](damaged-file-sweep.md) damaged the logs and MANIFEST of stores that 9c81c87 had written. Of 209 cases, 5 were wrong before.
A first attempt, which checked only that the logs exist and are not empty, left 4. With the sequence numbers none was wrong.

**Cost.** The engine decodes the leading fields of Pebble's MANIFEST records itself, and the first start reads the unflushed logs once more.

**Second fix: copies.** An outdated `cp -a` of a store of 9c81c87, started by this release while its witness was down, still made a query return 0 of 20 acknowledged rows.
A copy has the bytes of its original, but not the birth times. If the file that was written last, or the OPTIONS file of the last start, was born after its last write, the store is now
[treated as a copy](old-disk.md), and the same steps give an error. Copies of running clusters of 9c81c87, node by node, and of stopped ones of both releases start as before.
The cost is that such a store waits for every other node. So may an original whose clock stepped back while that file was open.

A first version checked only the former, with a tolerance of 2 s, and an independent test lost rows with a copy made right after a stop. The tolerance is now 20 ms unless the time is a whole second.

A copy with new modification times is not recognized. Comparing its birth times with the timestamps in its logs was rejected: those follow another machine's clock, and an idle store has no recent one.

**Cannot be fixed.** A segment that has lost its last frames is, byte for byte, the file of a node that was killed before it wrote them, and that node must start.
Treating every store without an inventory as a copy would stop a rolling upgrade while one node is down, and would not help a single replica.
Peers still detect the loss by the sync count.

**Tests.** `TestDamagedStoreWithoutAnInventoryWaitsForItsPeers`, `TestStoreWithoutAnInventoryNeedsItsUnflushedLogs`, `TestStoreWithAGapAfterItsCheckpointIsRefused`. `TestStoreOpensAfterAPowerLossAtEveryPoint` also opens
each state without its inventory, and `TestStoreWithoutAnInventoryOpensAfterIngestionsBetweenItsBatches` one with gaps.
