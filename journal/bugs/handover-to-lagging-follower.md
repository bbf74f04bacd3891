# A leader handed over to a follower that was behind

**Found by** a review of `findSuccessor`, and reproduced in a test of one Raft group.

**Cause.** A leader that drains or has a slow disk chose its successor by region id among the followers that receive entries, however far behind they were. Raft accepts
no proposal until the successor has the whole log, and after a timeout the leader chose the same one again.

**Fix.** It prefers the followers that are caught up, by the measure that the status already uses. If none is, the choice is as before.

**Cost.** None was measured.

**Test.** `TestLeaderHandsOverToTheFollowerThatIsCaughtUp`.
