# Stores whose addresses had all changed never found each other

**Found by** an independent test of the storage tier. Three disks started with their addresses rotated, one of them empty. The two intact stores formed no majority in 60 s, and logged no warning.

**Cause.** A store wrote to its peers only at their registered addresses, and the recipient dropped a batch for another store unread. Registering a new address needs a majority of the system region.

**Fix.** A batch for another store still gives the address of its sender, if that store is silent, and the recipient then sends it heartbeats. A store at an unregistered address sends an empty batch to its seeds
each second, which covers addresses that are all new. Disks are verified by store id, as before.

**Cost.** One message a second to each seed, until the address is registered. An earlier release ignores it.

**Test.** `TestStoresFindEachOtherWhenAllAddressesChange`.
