# A damaged MANIFEST dropped flushed rows

**Found by** an independent test of the storage tier. After one flipped bit on one of three nodes, a query returned 3,900 of 10,000 acknowledged rows with a healthy status.

**Cause.** Pebble takes an invalid MANIFEST record for the end of the file, deletes the tables of the later records, and replays the newest log. That log has the
latest checkpoint and sync count, so neither Raft nor the peers saw the gap.

**Fix.** The file system under Pebble and the write-ahead log records the synced length and CRC of each file but the tables in `INVENTORY`, and the store checks them
before Pebble changes anything. This needs no knowledge of Pebble's formats, and names the file. Rejected by argument: sequence numbers in the batches, which would serialize
commits and be readable only after Pebble has deleted tables; and decoding the MANIFEST, whose package is internal.
The first version recorded a file only at its sync, and the test found that Pebble never syncs its markers.

A store stays readable by 9c81c87, which leaves the inventory outdated. Pebble writes a new OPTIONS file at each open, so an unlisted newer one shows that, and the check is skipped once.

**Cost.** The median sync of Pebble, as at a checkpoint or split, took 2.3 to 3.9 ms instead of 0.4 to 0.6 ms, in three alternating runs on a shared ext4 disk.
A 4 KiB append to the write-ahead log, for which commits wait, took 0.6 to 1.0 ms instead of 0.7 to 0.9 ms.
A file whose damage would have been harmless, such as a flushed log, also stops the node.

A store that an earlier release ran last has no inventory; see [store-without-inventory.md](store-without-inventory.md).

**Tests.** `TestStoreWithADamagedFileIsRefusedOrComplete`, and for the other direction `TestStoreOpensAfterAPowerLossAtEveryPoint`.
