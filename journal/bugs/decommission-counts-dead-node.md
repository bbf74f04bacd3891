# `node decommission` counted a dead node as remaining

**Found by.** An independent test of the operator's tools.

**How it showed.** With one of four nodes dead, a second was decommissioned, which left two.

**Cause.** The check read the stored states, and not liveness.

**Fix.** The command counts live nodes, before it begins and before it reports success. It also waits until every region has a caught-up majority, and
until a live node has destroyed its removed replicas, whose votes an election may need.

**Cost.** The command waits for fresh reports twice.

**Test.** `TestDecommissioningCountsOnlyLiveNodesAsRemaining`.
