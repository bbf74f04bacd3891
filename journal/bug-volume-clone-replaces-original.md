# A clone of a volume can replace its original

**Status:** open.

**Found by** an independent test of the storage tier, which started clones of a cluster's volumes beside the originals. On real processes the originals stopped answering while the clones ran, as in 9c81c87.
The loss below is shown in simulation.

**How it shows.** Nodes A and B acknowledge a write while C is down. During an outage of A and B, an earlier clone of A starts at a new address, and forms a majority with C. The write is lost, even after A and B have returned.

**Cause.** A block-level clone keeps the store id, and the inode number and birth time by which a copy of the files is recognized. Only a node that heard the later writes of the original can tell that the clone is outdated.

**Attempt.** A delay of 10 s before a store announced its new address only moved the failure. Removing the announcements keeps clones from finding each other ([bug-all-addresses-change.md](bug-all-addresses-change.md)), but not from finding a lagging original.

**Why it is open.** The clone and C get the same input as after an honest move of the disk of A with B lost, when they must recover alone. See also [bug-old-disk.md](bug-old-disk.md).

**Test.** `TestKnownIssueVolumeCloneReplacesItsOriginal`.
