# Stores whose addresses had all changed never found each other

**Status:** fixed for rotated addresses. If every voter of the system region has a new address, `cluster adopt` ends the wait ([copied-stores.md](../copied-stores.md)).

**Found by** an independent test of the storage tier. Three disks started with their addresses rotated, one of them empty. The two intact stores formed no majority in 60 s, and logged no warning.
A second test started six nodes at new addresses, with the same result.

**Cause.** A store wrote to its peers only at their registered addresses, and the recipient dropped a batch for another store unread. Registering a new address needs a majority of the system region.

**Fix.** A batch for another store still gives the address of its sender, if that store is silent, and the recipient then sends it heartbeats. A store asks for the system leader where it last heard each voter.
Disks are verified by store id, as before.

**Failed attempt.** A store at an unregistered address announced itself to its seeds each second, and the seeds passed the addresses on. That ended the hang at new addresses, but also let the copies of a whole cluster elect a system leader.
A third independent test started such copies during a pause of 2.3 s of the originals. Their description of the cluster replaced that of the originals, and a server returned 0 of 20 acknowledged rows.

Recognized copies then stopped announcing, and other stores waited 10 s first. That only moved the loss for block-level clones, which cannot be recognized. With clones of three ext4 volumes, and the originals paused or stopped for 11.5 to 17 s:

| Version | Runs | 0 of 20 rows | Runs in which clones were discarded |
|---|---|---|---|
| 9c81c87 | 6 | 0 | 4 |
| c4879a1 | 6 | 0 | 3 |
| Announcements after 10 s | 6 | 1 | 0 |
| No announcements | 6 | 0 | 4 |

In every version, some runs had no answer while the clones ran.

Stores that have moved get the same input as clones whose originals are paused, so no timeout separates the two. Lost data is worse than a hang that the operator can end, so the announcements were removed.
A safe fix needs the operator's statement that the old addresses are gone. A clone remains unsafe in another way: see [volume-clone-replaces-original.md](volume-clone-replaces-original.md).

**Cost.** The hang at new addresses remains, as in 9c81c87. It ends when one of three voters of the system region starts at its old address.

**Tests.** `TestStoresFindEachOtherWhenAddressesChange`, `TestCopiesAtNewAddressesDoNotReplaceTheirOriginals`, `TestAdoptedStoresAtNewAddressesFindEachOther`.
