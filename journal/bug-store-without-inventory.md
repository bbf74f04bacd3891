# A damaged store of an earlier release opened unchecked (partly open)

**Found by** the developer of the inventory in [bug-manifest-bit-flip.md](bug-manifest-bit-flip.md).

**Cause.** Earlier releases record nowhere how much of a file they have synced, so the first start after an upgrade had nothing to compare with.

**Fix.** Two checks need no such record:

- The oldest log that the MANIFEST needs must exist, and no log before one with data may be empty. A MANIFEST that has lost a flush names a log that is gone.
  The log with the very number in the MANIFEST cannot be required: the flush during an open names a number that no file has.
- The sync counts of the write-ahead log must continue that of the checkpoint. That shows a lost first segment, and a checkpoint that Pebble's log has lost.

**Cost.** The engine reads one field of Pebble's MANIFEST records itself.

**Cannot be fixed.** A segment that has lost its last frames is, byte for byte, the file of a node that was killed before it wrote them, and that node must start.
Likewise a copy has the bytes of its original. Treating every such store as a copy would stop a rolling upgrade while one node is down, and would not help a single replica.
Peers still detect both by the sync count (`TestKnownIssueDamagedStoreWithoutAnInventoryOpens`).

**Tests.** `TestStoreWithoutAnInventoryNeedsItsUnflushedLogs`, `TestStoreWithAGapAfterItsCheckpointIsRefused`. `TestStoreOpensAfterAPowerLossAtEveryPoint` also opens
each state without its inventory.
