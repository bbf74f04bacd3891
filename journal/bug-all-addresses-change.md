# Stores whose addresses had all changed never found each other

**Found by** an independent test of the storage tier. Three disks started with their addresses rotated, one of them empty. The two intact stores formed no majority in 60 s, and logged no warning.

**Cause.** A store wrote to its peers only at their registered addresses, and the recipient dropped a batch for another store unread. Registering a new address needs a majority of the system region.

**Fix.** A batch for another store still gives the address of its sender, if that store is silent, and the recipient then sends it heartbeats. A store at an unregistered address sends an empty batch to its seeds
each second, which covers addresses that are all new. Disks are verified by store id, as before.

**Second cause.** A second independent test started six nodes at new addresses with three seeds, none of them a voter of the system region. The voters never learned each other's addresses.
And stores asked for the system leader only at registered addresses, so nobody found one that was not a seed.

**Second fix.** A seed answers each announcement with the stores that it hears at unregistered addresses. A store asks for the system leader where it last heard each voter.

**Regression.** Announcements also let the copies of a whole cluster verify each other. A third independent test started such copies during a pause of 2.3 s of the originals. Their description of the cluster
replaced that of the originals, a server returned 0 of 20 acknowledged rows, and original stores were discarded as outdated. So an unverified copy no longer announces itself, and waits as it did before.
A clone of a volume cannot be recognized, so any store waits 10 s before its first announcement, which lets running originals answer first. As in 9c81c87, that contact can make an original discard its store.

**Cost.** Those 10 s. One message a second to each seed, answered by that list and by heartbeats, until the address is registered. An earlier release ignores it.

**Tests.** `TestStoresFindEachOtherWhenAllAddressesChange`, `TestStoresAtNewAddressesFindEachOtherThroughOneSeed`, `TestCopiesAtNewAddressesDoNotReplaceTheirOriginals`.
