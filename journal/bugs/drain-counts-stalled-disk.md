# A drain counted a voter whose disk had stalled

**Found by.** An independent test of the fixes to the operator's tools.

**How it showed.** With each sync of one node delayed by 4 s, the drain of another succeeded. After that one had stopped, a mutation took 5.1 s.

**Cause.** Lag is measured on log entries, so every replica of an idle region is caught up. The count of a majority ignored the node's own report that it is slow.

**Fix.** Drain and decommissioning leave slow nodes out of a majority.

**Cost.** They wait until a slow node that a majority needs has recovered. A disk that has not been synced since it stalled is not known to be slow.

**Test.** `TestNodeWithASlowDiskIsNoPartOfAMajority`.
