# One user's long first run blocked the other users of a query

**Found by** an independent test of the fixes to the subscription server.

**Symptom.** On a new server, a user with one row waited 38 s for another user's cold run.

**Cause.** Callers share a query by a guess of its claims, which was corrected only when the run ended.

**Fix.** A run reports each claim as it reads it, and the members that disagree on it leave at once.

**Cost.** One copy of a refresh for each run, and one regrouping for each claim that the guess lacked.

**Test.** `TestLongRunOfOneUserBlocksNoOtherUserOfTheQuery`.
