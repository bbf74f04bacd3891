# Large calls took a server and its storage nodes beyond `--memory`

**Found by.** `TestMemoryBudget`, and then a review of the allocations that grow with input.

**How it showed.** With `--memory 1GiB` and 32 processors, a server reached 1,125 MiB and a storage node 1,489. Four queries that returned 100 MiB of control characters took a server to 5,926 MiB.

**Cause.** Nothing bounded the sum of a server's parts, nor the copies out of a TypeScript heap. The encoder of results checked its limit only after it had escaped a whole string.
A storage node queued replies to reads without a bound, and the queue of a connection took three times its limit.

**Fix.** [A guard](../memory-guard.md) measures the process, shrinks its cache, and refuses large allocations that would not fit. That entry has the profiles, the failed attempts and the costs.

**Tests.** `TestMemoryBudget`, which has its 32 workers again, and `TestMemoryBudgetHoldsForLargeAllocations` run real processes. They replace `TestKnownIssuePartsOfAServerExceedASmallMemoryBudget`, which added up limits that may
now overlap. `TestReservationsStayWithinTheBudget`, `TestLongStringIsCopiedOnlyUpToTheLimit`, `TestConcurrentReadsDivideTheMemoryOfReplies` and `TestBacklogKeepsItsOrderAndIsNotCopied` cover the parts.
