# A missing or shortened Pebble log left a gap in the rows

**Found by** an independent test of damaged disks: 804 of 2,102 rows vanished, deleted rows returned, and retries committed twice.

**Cause.** Pebble replays the logs that it finds, and does not check that their sequence numbers are contiguous.

**Fix and cost.** The inventory of [manifest-bit-flip.md](manifest-bit-flip.md). **Test.** `TestStoreWithADamagedFileIsRefusedOrComplete`.
