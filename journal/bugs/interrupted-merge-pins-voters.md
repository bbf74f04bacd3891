# An interrupted `region merge` kept two voters in one zone

**Found by** an independent test on processes, after a reading of the code.

**Symptom.** A merge timed out while a zone was down. When the zone returned, the source did not spread, and lost its majority with the next zone.

**Cause.** The command moved the source as `region move --to` does, which pins the voters for ten minutes.

**Fix.** That move pins only against balancing, and does not inherit an earlier choice of other voters.

**Cost.** If an operator has put the target's voters in one zone, placement may spread the source again before the merge, and the command then repeats its move.

**Tests.** `TestInterruptedMergeDoesNotDelayTheSpreadOverZones`, `TestRegionMergesIntoANeighborThatIsNotSpreadOverZones`.
