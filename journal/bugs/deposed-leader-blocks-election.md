# A deposed leader without followers kept its region unavailable for good

**Found by** the simulation: seeds 5811 and 9679 of `overlapping-faults`, the two failures in 10,000 runs.

**Symptom.** A region had no leader 30 s after all faults had healed, although two of its three voters were running.

**Cause.** While the leader was cut off, its successor replaced the third voter, and then lost its disk. The old leader knew only a deleted replica and a lost one, so nobody answered it with the new term. It dropped the pre-votes of the new voter, as a leader drops all of them.

**Fix.** A leader passes a pre-vote to Raft if its sender is no member and already has a later term. Raft still compares the logs, and votes were never filtered, so the conditions for winning are unchanged.

**Cost.** None.

**Test.** The scenario `leader-without-followers`, which fails in 8 of 8 seeds without the fix, and passes 200 with it.
