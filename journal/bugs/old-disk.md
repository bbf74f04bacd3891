# An old copy of a store voted while its only witness was down

**Found by** the developer of the sync counts, and reproduced by an independent test of the storage tier: a query returned 0 of 20 acknowledged rows.

**Cause.** A starting store waited 500 ms for its peers, and then formed a majority with a lagging replica.

**Fix.** `INVENTORY` holds its own inode number and birth time, so a copy recognizes itself. The change time was rejected, since a `chown` would make an honest store wait. It took three steps:

1. A copy waits until every other store has checked its sync count. That alone lost commits in 6 of 20 simulated runs: a witness that loses power forgets the last 100 ms of what it heard.
2. So each replica of a copy also votes only for a log as recent as every voter's, until it has caught up with a leader. Answers to pre-votes carry the log's position for that. All of 100 runs passed.
3. The sweep of damaged files starts all three nodes on copies. One was found outdated and rebuilt, and the other two waited for its old store without end.
   The first fix for that was unsafe; see old-copy-with-unmounted-witness.md.

**Cost.** A store that was copied to another disk serves nothing while any other node is down, unless an operator decommissions that node or deletes `UNVERIFIED-COPY`.

**Cannot be fixed.** After a block-level rollback of A, with B down, A and C have the very disks that they would have if all had lost power at the time of the snapshot.
They must recover alone in that case, and no program can act differently on the same input (`TestRestartedNodesServeBesideADeadNode`).

**Tests.** The scenarios `old-copy-without-witness`, `copied-cluster` and `copied-cluster-with-lost-disk`; `TestCopyOfAStoreIsRecognizedUntilItIsAccepted`, `TestCopyRestoredOverTheOriginalIsRecognized`.
