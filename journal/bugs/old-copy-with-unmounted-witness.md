# An empty node ended the wait of an old copy

**Found by** an independent test of the fix in old-disk.md. A started on an old copy, C lagged, and B started once without its volume.
The cluster was healthy, and a query returned 20 of 40 acknowledged rows.

**Cause.** A copy took any new store at a missing store's address as proof that its disk was lost, and stopped waiting for it.

**Fix.** That rule is removed. A committed replacement does not excuse a voter either: the system region can commit one on other nodes, while the replaced
disk has the only current log of a region. A replica of a copy also ignores Raft messages until all other voters, or a quorum without it, have verified the copy,
since it would otherwise restore the quorum of a deposed leader.

The rule existed for a cluster whose nodes all start on copies, one of them older. There the outdated store verifies the others for 2 s, and reports that it is outdated.
They proceed only if every store that verified them is a copy. If the originals ran on, their later commits are absent, as they are with copies of one instant, which no node can detect.
One original disk among the nodes makes the copies wait.

**Cost.** With three replicas, a current copy and a lost disk leave a region unavailable until an operator deletes `UNVERIFIED-COPY`.
Those disks are identical to the ones in this bug, so no safe rule can tell the cases apart.

**Tests.** `TestOldCopyWaitsForTheCurrentDiskOfItsWitness`, `TestOldCopyFormsNoMajorityWithoutAReplacedVoter`, and the scenario `copied-cluster-with-old-copy`.
The scenario `copied-cluster-with-lost-disk` required the unsafe recovery. It requires the wait, and then the same recovery after the operator's step.
