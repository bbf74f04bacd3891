# Each kind of damage to each file of a node

**Found by** an independent test of damaged disks. Of 874 cases on real processes, 14 gave wrong data and 6 a panic.

**Cause, fix and cost.** See [manifest-bit-flip.md](manifest-bit-flip.md).

With the same three seeds, 931 of 1,089 cases then exited with the name of the file, 146 were exact, and 12 were rebuilt.
With a lagging second replica, and the intact node started last, none of 1,095 cases was wrong, hung or panicked either.

After the second sync of [damaged-dev-sweep.md](damaged-dev-sweep.md), 935 of 1,091 cases exited with the name of the file, 144 were exact, and 12 were rebuilt.
With a lagging second replica, and stores that did not count as copies, those numbers were 936, 143 and 11 of 1,090.

**Test.** `TestStoreWithADamagedFileIsRefusedOrComplete` is a seeded sweep of one store in memory.
