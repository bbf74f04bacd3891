# A delayed reply dated a deploy before its command began

**Found by** an independent check of operator commands under packet loss.

**Symptom.** The reply with the deploy's timestamp took 5 s. The deploy was refused as older than one that had ended 2 s before it began, or an earlier one replaced it.

**Cause.** [The estimate of the start](earlier-deploy-replaces-later.md) subtracted the whole round trip, although the delay may follow the timestamp. A Go server did the same.

**Fix.** Only the time before the request is subtracted, so no estimate precedes the start. A request that took over 1 s is repeated, three times in all, and the lowest estimate counts.

**Cost.** Up to two more requests. If all three are slow, two deploys that start within the shortest round trip may take either order.

**Test.** `TestStartTimeIsNeverBeforeTheStart`.
