# Damage near the end of Pebble's log rolled a replica back

**Found by** an independent test of the storage tier. With one lagging replica, 0 of 20 acknowledged rows remained.

**Cause.** Pebble took the damage for a torn end, and dropped a checkpoint whose segments of the write-ahead log were already removed.

**Fix and cost.** The inventory of [manifest-bit-flip.md](manifest-bit-flip.md) is durable before Pebble's sync returns, and so before any segment is removed.
**Test.** `TestStoreWithADamagedFileIsRefusedOrComplete`.
