# The scenario `removed-leader` missed its setup in 1% of seeds

**Found by** a developer's run of 400 seeds: 4 failed with "saw no handovers".

**Cause.** The scenario kills the leader when it sends the entry that removes b, so that b wins an election and commits its own removal. The scenario's task can resume milliseconds after the send.
In all four traces the leader had committed the removal by then, so b correctly never led. The system was not at fault.

**Fix.** A network rule drops the region's messages to the leader from that send until the kill. The checks and limits are unchanged.

**Test.** The scenario itself, which still catches the breakages `removed-leader-silent` and `removed-leader-stays`.
