# The loss of a zone during a move stopped the region

**Found by.** The chaos benchmark; see [placement.md](../placement.md).

**How it showed.** A region that moved between two nodes of a zone had four voters for a moment. If that zone failed then, the region waited for it.
Without the fix, the scenario below fails for 24 of 50 seeds.

**Cause.** The move promoted the new voter, and then removed the old one.

**Fix.** Two voters of one zone trade places through Raft's joint consensus, one pair at a time. Every leader ends a joint configuration at once. The
oracle's witnesses keep counting a majority of all four voters, which is also a joint quorum; the model of timestamps checks that. The scenario then
passed 200 seeds.

**Other options.** Removing first leaves two voters, which survive no failure.

**Cost.** A leader that leaves hands over first, so a move can take two elections. Descriptors and peer batches have new fields. Single steps remain
while a member runs an older release.

**Test.** The simulation's `zone-loss-during-move`, and `TestRandomFaultsInJointConfigurations`.
