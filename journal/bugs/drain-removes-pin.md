# Draining a leader removed the pins of its regions

**Found by.** An independent test of the fixes to the operator's tools.

**How it showed.** Within 30 s of `node drain` and `node undrain`, balancing had moved 8 and 10 of 12 pinned regions, in two runs.

**Cause.** A leader took every automatic operation for a repair, including one that only transfers the leadership.

**Fix.** Only an automatic operation that changes the replicas ends a pin.

**Cost.** The leadership stays with its successor until the pin ends.

**Test.** `TestPinOutlastsADrainOfTheLeader`.
