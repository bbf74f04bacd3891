# The loss of the first segment of the write-ahead log went unnoticed

**Found by** the log's developer, and reproduced by an independent test of the storage tier: with one lagging replica, 0 of 20 acknowledged rows remained.

**Cause.** Nothing told a lost first segment from one that a checkpoint had removed.

**Fix and cost.** The inventory of [manifest-bit-flip.md](manifest-bit-flip.md) lists each segment from its creation until just before its removal.
**Test.** `TestStoreWithADamagedFileIsRefusedOrComplete`.
