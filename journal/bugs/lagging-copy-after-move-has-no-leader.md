# A copy that missed a move waited for a deleted replica

**Found by** an independent test of the fixes for copied stores. Five nodes restarted on copies shortly after four region moves. One node had been down
during the moves, and another started on an outdated copy. In 7 of 18 rounds, a region with two of three voters live had no leader after 23 s
(0 of 22 without moves). No acknowledged row was lost.

**Cause.** A region moves from {A, L, B} to {A, L, C} while L is down, and B deletes its replica. A's outdated copy is discarded, so C needs L's vote.
L is a copy, so it votes only once it has the log position of every voter that it lists (`coversEveryVoter` in `replica/recovery.go`). It still lists B,
whose deleted replica never answers, and only a leader can tell it of the move.

In the test, B's position is the only one missing. The region recovers if the move is left out, or if a patched `coversEveryVoter` skips B.
The runs on real processes were not traced.

**Fix.** C is a copy too, and makes the same check against its own, later descriptor. Once its log covers each of those voters, it puts the descriptor's generation
in its requests for votes. L accepts that in place of its own check if the generation is above its own. The election is then as safe as if L's copy had
that descriptor. Raft's own comparison of logs still applies. Earlier releases send 0 in that field.

Skipping B for any candidate is unsafe: an entry that L acknowledged and lost may exist only on voters that L does not list. A removal notice from B is not needed,
since the candidate's descriptor is committed.

**Cost.** None was measured. A candidate that is no copy reports no generation. It needs L only if another voter is down, and then L has to wait for that voter anyway.

**Tests.** `TestCopyThatMissedAMoveVotes`, and for the other direction `TestCopyThatMissedAMoveWaitsForTheVotersOfItsCandidate`.
