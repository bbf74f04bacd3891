# A drained node became active after a swap of addresses

**Found by** an independent test of the storage tier. Two nodes restarted at each other's addresses. The drained one was then active, and `node drain` called a second of three nodes drained.

**Cause.** The first to join overwrote the other's state with `REPLACED`, and that one then joined as active.

**Fix.** A store joins with the last other state that it has seen for itself. Keeping the state in the system region would change what existing log entries mean, and replicas of two releases would diverge.

**Cost.** None.

**Still open.** A change of state that the store had not heard of or stored before the swap is lost, as when the node was down during `node drain`. By then `REPLACED` has overwritten the only record of it.
A fix needs a second state in the record of a store, which the system region may write only once every replica runs a release that has it. That was not attempted.

A later independent test, on real processes, showed that a store can also lose a drain that it had stored. `adoptClusterInfo` keeps the earlier state only in memory,
and overwrites the stored description of the cluster with the one in which the store is `REPLACED`. If the store restarts again before it has joined, it joins as active.
The test widened that interval with a copied directory, which waits for a third node that is down. Without the second restart, the store stays draining.
A fix would store the earlier state in the same batch as the description. That was not attempted.

**Tests.** `TestStoreKeepsItsStateWhenAddressesAreSwapped`, `TestKnownIssueStoreThatMissedItsDrainIsActiveAfterAnAddressSwap`, `TestKnownIssueDrainedStoreThatRestartsBeforeItRejoinsIsActive`.
