# Delayed copies of requests for intents stopped a server's change feed

**Found by** the simulation: seed 1663 of `overlapping-faults`, the only failure in 4,000 runs.

**Symptom.** A server pushed nothing for 2.04 s after all faults had healed.

**Cause.** The oracle keeps one waiting request for each server, and a delayed copy of an earlier request replaced it. The answers to further copies looked like a queue on a slow link, so the server did not repeat its request until they ended.

**Fix.** A request replaces the waiting one only if it starts at the same timestamp or later. The same seed's worst push then takes 4 ms.

**Cost.** None.

**Test.** `TestDelayedFollowRequestDoesNotDisplaceANewerOne`.
