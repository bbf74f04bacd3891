# Each split and merge multiplied a region's outcomes

**Found by** an independent test of merges and snapshots on processes.

**Symptom.** While another region had no majority, 11 rounds of a split in three and its merges took a node with `--memory 1GiB` to 1,417 MiB, and a mutation to 9.8 s.

**Cause.** A split gives each child a copy of the outcomes that some participant awaits. A merge appended all outcomes of the source, although the target had the originals.

**Fix.** A merge drops each inherited commit that the region has already. So does the loading of a region, which heals the stores of 7038974d at their next checkpoint.
The counts of unswept writes, which doubled in the same way, are bounded by the size of the joined bucket.

**Cost.** One pass over the outcomes of a region that has inherited any, at a merge and at a start.

**Tests.** `TestMergeUndoesTheCopiesOfASplit`, `TestRepeatedOutcomesOfAnEarlierReleaseAreDropped`.
