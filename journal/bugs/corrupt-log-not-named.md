# The exit for a corrupt file did not name it

**Found by** an independent test of damaged disks: 205 of 874 damaged files gave an exit without the file's name.

**Cause.** Pebble's errors for its logs and OPTIONS have no path.

**Fix and cost.** The inventory of [manifest-bit-flip.md](manifest-bit-flip.md) is checked first, and names each file that differs.
**Test.** `TestStoreWithADamagedFileIsRefusedOrComplete` checks the name.
