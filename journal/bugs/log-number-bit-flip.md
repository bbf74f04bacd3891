# One bit in a chunk header ended a Pebble log early

**Found by** an independent test of damaged disks: 804 of 2,102 rows vanished, although every file had its full size.

**Cause.** Pebble takes a header with the log's number plus 1 for the end of the file, before it checks the checksum.

**Fix and cost.** The inventory of [manifest-bit-flip.md](manifest-bit-flip.md) has a checksum of all synced bytes.
**Test.** `TestStoreWithADamagedFileIsRefusedOrComplete` flips that bit.
