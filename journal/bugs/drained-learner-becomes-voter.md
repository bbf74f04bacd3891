# A move made a drained node a voter

**Found by.** An independent test of the fixes to the operator's tools.

**How it showed.** A region moved from {A,B,C} to {A,B,D}. A and D were drained during the copy, and D was then promoted. With both stopped, the region had no commits for the 20 s observed.

**Cause.** A drain checked only the present voters, and a move ignored the state of its destination.

**Fix.** A leader abandons a move that would add a voter on a draining store, and `region move` fails with that reason. A drain waits while the node has a learner, or one of its regions has a surplus voter.

**Cost.** A drain discards the copies that the node is receiving. `region move` needs `node undrain` first for a drained destination.

**Test.** `TestDrainCancelsAMoveToTheNode`, `TestNodeWithALearnerIsNotDrained`, `TestNodeIsNotDrainedWhileAMoveHasVotersToRemove`.
