# A copy that missed a move waits for a deleted replica (open)

**Found by** an independent test of the fixes for copied stores. Five nodes restarted on copies shortly after four region moves. One node had been down
during the moves, and another started on an outdated copy. In 7 of 18 rounds, a region with two of three voters live had no leader after 23 s
(0 of 22 without moves). No acknowledged row was lost.

**Cause.** A region moves from {A, L, B} to {A, L, C} while L is down, and B deletes its replica. A's outdated copy is discarded, so C needs L's vote.
L is a copy, so it votes only once it has the log position of every voter that it lists (`coversEveryVoter` in `replica/recovery.go`). It still lists B,
whose deleted replica never answers, and only a leader can tell it of the move.

In the test, B's position is the only one missing. The region recovers if the move is left out, or if a patched `coversEveryVoter` skips B.
The runs on real processes were not traced.

**Remedy.** If the originals have not run since the current copies were made, delete `store/UNVERIFIED-COPY` on those copies and restart them.

**Fix to try.** Let B answer a pre-vote for a destroyed replica with a removal notice, and let a candidate send its applied membership. L then skips B only
for a candidate that has applied B's removal, and requires the positions of that candidate's voters instead. Skipping B for any candidate is unsafe:
an entry that L acknowledged and lost may exist only on voters that L does not list. This changes the election rules, so it must first pass
`internal/model` and the copy scenarios with moves. It has not been attempted.

**Test.** `TestKnownIssueLaggingCopyWaitsForADeletedReplica` is expected to fail. It also requires that the remedy restores the acknowledged write.
