# Without its manifest marker a node deleted its tables and kept its store id

**Found by** an independent test of damaged disks. The node led without the catalog, or panicked at each start.

**Cause.** Pebble creates a new database if the marker is missing, and still replays the old logs, which hold the store's identity.

**Fix.** The inventory of [manifest-bit-flip.md](manifest-bit-flip.md) lists the marker. A store without an inventory is refused if it has logs but no marker. No further cost.

**Tests.** `TestStoreWithADamagedFileIsRefusedOrComplete`, `TestStoreWithoutAnInventoryNeedsItsManifestMarker`.
