# Balancing undid `region move` after a change of leader

**Found by.** An independent test of the operator's tools.

**How it showed.** 25 s after the leader's restart, 6 of 10 moved regions had other voters.

**Cause.** The pin was in the memory of one replica.

**Fix.** The pin is a field of the region's replicated state, which the parts of a split inherit. A repair ends it.

**Cost.** A manual move takes one more Raft commit. The parts of a moved region that splits are not balanced until its pin ends.

**Test.** `TestPinOutlastsLeadersAndSplitsButNotARepair`.
