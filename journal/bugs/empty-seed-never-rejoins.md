# An empty node that was its own only seed was never rebuilt

**Found by.** An independent test of membership changes.

**How it showed.** All nodes had `--join` of the first. After that node's disk was replaced, it stayed outside, and logged nothing.

**Cause.** An empty store asked only its seeds.

**Fix.** Without another seed, it asks the sender of a heartbeat, and joins that cluster if it runs and has a store in service at this address. With
other seeds, it logs the sender.

**Cost.** A lone empty node at the address of a member that was not decommissioned joins the old cluster.

**Test.** `TestEmptyNodeThatIsItsOnlySeedIsRebuiltUnlessItWasRetired`.
