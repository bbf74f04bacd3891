# A drained node became active after a swap of addresses

**Found by** an independent test of the storage tier. Two nodes restarted at each other's addresses. The drained one was then active, and `node drain` called a second of three nodes drained.

**Cause.** The first to join overwrote the other's state with `REPLACED`, and that one then joined as active.

**First fix.** A store joins with the last other state that it has seen for itself. Later independent tests showed two gaps. A store that was down during `node drain`, `undrain` or `decommission`
joined with its outdated state. A store that had stored the description in which it is `REPLACED`, and restarted before it had joined, joined as active.

**Second fix.** The system region keeps the state that `REPLACED` overwrites, and its leader writes that state into the log entry of the join. A replica of 9c81c87 applies that entry in the same way.
Restoring the state while applying the entry was rejected, since replicas of two releases would diverge. The leader refuses a join while a change of state is proposed and not applied, and the store repeats it.

On real processes, with the state after the swap:

| Case | Before | After |
|---|---|---|
| Down during `node drain` | active | draining |
| The same, with one node of 9c81c87 | active | draining |
| Down during `node undrain` | draining | active |
| Drained, and restarted again before it joined | active | draining |

**Cost.** One optional field in the stored record of a replaced store. If the system leader applied the replacement while it ran 9c81c87, it has no such record, and only the first fix applies.

**Tests.** `TestStoreKeepsItsStateWhenAddressesAreSwapped`, `TestStoreGetsTheStateThatItMissedBeforeAnAddressSwap`, `TestDrainedStoreThatRestartsBeforeItRejoinsStaysDrained`,
`TestJoinDoesNotOverwriteAPendingStateChange`, `TestStoreKeepsItsStateAfterTwoReplacements`, `TestStoreThatAnEarlierReleaseReplacedJoinsWithItsOwnState`.
