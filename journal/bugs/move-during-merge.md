# A move that met a merge blocked all changes of a region's membership

**Found by** a review of the design, in the simulation and then on processes.

**Symptom.** The region could be neither moved nor repaired until its leader changed, while `status` was healthy.

**Cause.** A leader took its change of membership for applied once the region had reached the proposed generation. A merge, or its abort, raised the generation first, so the leader proposed a second change.
etcd/raft replaced that by an empty entry and returned no error, since the first was not applied. The first then failed its check of the generation. The leader waited for the second generation for the rest of its term.

**Fix.** The leader waits until the log index of its proposal is applied, whatever became of the entry, and then decides again.

**Rejected.** Taking no step of an operation while a merge awaits the log. That removes this trigger, but not the assumption about etcd/raft.

**Tests.** Without the fix, `moves-beside-merges` fails in 28 of 30 seeds (breakage `membership-awaits-generation`). `paired-changes` starts any two of split, merge, abort, move and snapshot within a round trip.
