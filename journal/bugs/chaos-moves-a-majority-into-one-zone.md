# `chaos` put a majority in one zone, and then failed that zone

**Found by** `chaos --faults default,kill-zone,isolate-zone --duration 30m` at `4c43c50`. None of 22.8 million results was wrong, but 4 of 10 zone faults stalled mutations for 10 to 11 s, with 24,063 late updates.

**Cause.** The test was wrong. `split-and-move` moved regions to any three stores, and voters that an operator chooses stay for ten minutes even if they share a zone.
The failure of that zone was then the loss of a majority, for which the bounds do not apply.

**Fix.** The random voters are spread as far as the zones allow. Bounds, timing, load and checker are unchanged, and without zones the choice is still uniform.

An independent check ran `--scale 0.01 --faults split-and-move,kill-zone,kill-zone,kill-zone,kill-zone` once with each binary, and sampled `region list`:

| | Moves | Regions with two voters in one zone | Mutation outage in the four faults |
|---|---|---|---|
| Before | 24 | 12 of 109 | 10.6 to 11.3 s |
| After | 27 | 0 of 110 | 0.51 to 0.67 s |

**Cost.** A run with zones makes no random move that changes a region's number of voters in a zone.

**Test.** `TestRandomVotersCoverEveryPlacementThatSpreadsOverZones`.

## The other miss of that run

One of five `lose-majority` faults took 95 partitions, where the others took 5 to 13. No query counted as unaffected, so the run failed for lack of samples.
The fault chooses the two nodes that share the fewest regions, without checking that this leaves any query. That is unchanged, and can fail a run with zones again.
