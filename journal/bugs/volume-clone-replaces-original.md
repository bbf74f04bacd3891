# A clone of a volume can replace its original

**Status:** fixed for a clone at a new address, by the second attempt below and an operator's command ([copied-stores.md](../copied-stores.md)).

**Found by** an independent test of the storage tier, which started clones of a cluster's volumes beside the originals. On real processes the originals stopped answering while the clones ran, as in 9c81c87.
The loss below is shown in simulation.

**How it shows.** Nodes A and B acknowledge a write while C is down. During an outage of A and B, an earlier clone of A starts at a new address, and forms a majority with C. The write is lost, even after A and B have returned.

**Cause.** A block-level clone keeps the store id, and the inode number and birth time by which a copy of the files is recognized. Only a node that heard the later writes of the original can tell that the clone is outdated.

**First attempt.** A delay of 10 s before a store announced its new address only moved the failure. Removing the announcements keeps clones from finding each other ([all-addresses-change.md](all-addresses-change.md)), but not from finding a lagging original.

**Second attempt.** A store that started at an unregistered address was treated as a recognized copy, which waits for every other store. In simulation, that ended the loss for a clone at a new address.
A clone at the address of its stopped original still lost the write. Two current disks of three, one of them at a new address, no longer recovered, and four tests of address changes failed. It was not kept.

**Why no fix is complete.** Take two histories that are equal until the clone is made. In the first, A and B lose power at that moment, and the disk of A moves to a machine with the address of A.
In the second, A and B acknowledge a write and then lose power, and the clone starts on that machine. C is down until then in both, and B stays down.
The new machine and C have the same bytes, addresses and messages in both, so they act alike. The runbook promises that they recover alone in the first, so they also serve in the second, without the write.
Only a statement from outside, such as the operator's, could separate the two. See also [old-disk.md](old-disk.md).

**Test.** `TestVolumeCloneAtANewAddressDoesNotReplaceItsOriginal`.
