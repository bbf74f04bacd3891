# After a crash soon after two address changes, a majority served nothing

**Found by** an independent test of disks and restarts.

**Symptom.** Two of three nodes moved to new addresses, one at a time. All were killed within 10 s, and those two restarted. Nothing committed until the third returned. 9c81c87 recovered.
After a crash soon after `cluster init`, `status` also reported "0 of its 1 voters" for a system region of three.

**Cause.** A store synced only its first description of the cluster; a later one waited for the next checkpoint. A store that finds another address in its own record acts as an empty one
until a seed confirms its cluster. Both moved stores did so, and neither could confirm the other.

**Fix.** Every new description is synced. That runs in the background, since a slow disk would otherwise delay the store's reports and its switch to a new system leader.
A crash before that sync ends is like one before the description arrived. The other state of the store itself has no such gap: its identity is synced at each start, and its positions are also in the write-ahead log.

**Cost.** One sync on each store for each new system leader, change of membership, or change of a snapshot protection.

**Tests.** `TestMajorityRecoversFromACrashAfterAddressChanges`, `TestClusterInfoSurvivesACrashBeforeACheckpoint`. On real processes, commits resumed in 4 of 4 runs (0 of 4 before), and `status` was right in 6 of 6 (2 of 6 before).
