# A seed kept its vote after it had stopped

**Found by.** An independent test of the fixes to the operator's tools.

**How it showed.** An empty node did not join the new cluster for a restore. 25 s after the old cluster's last node had stopped, it still logged that node's answer.

**Cause.** Answers never expired, so a tie lasted until the waiting process restarted.

**Fix.** A node that misses a query is asked in every round, and is silent after 20 unanswered ones, which take 2 s. A cluster that no seed names is forgotten. The vote then equals that of a process that has just started.

**Cost.** A silence of 2 s can break a tie, also if the silent node is only restarting.

**Test.** `TestAnswerOfAStoppedSeedExpires`.
