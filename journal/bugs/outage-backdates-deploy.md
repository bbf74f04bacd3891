# A deploy that started during an outage was refused as older than the previous one

**Found by** an independent test of deploys under faults.

**Cause.** The [start of a deploy](deploy-start-backdated.md) is a fresh timestamp minus the time that the command has waited. That assumes that timestamps advance during the wait. But the first ones after an outage
are below the oracle's old ceiling, so the start fell before the outage, and before a deploy that had just ended. Clocks that were set back, and a guarded clock after an outage of over 5 minutes, have the same effect.

**Fix.** The command first asks for the newest timestamp that the server knows, which needs no storage. A result at or below that shows that timestamps lag. The estimate then waits a second for them to catch up,
twice, and otherwise takes the first fresh timestamp as it is.

**Rejected.** Never subtracting: a deploy that waits behind a partition would replace a later one. Making the oracle wait for its ceiling: a slow disk would stop all reads.

**Cost.** One more request for each deploy, and up to 2 s after an outage. If timestamps never catch up, two deploys that start in the same outage may take either order.

**Test.** `TestStartTimeDuringAnOutageFollowsTheKnownTimestamp`. On three storage processes that were all paused for 14 s, the deploy was refused before the fix and succeeded after it, in one run each.
With two of them paused, it succeeded with both, twice.
