# Large queries got nearly all large mutations refused

**Found by.** `TestMemoryBudget`, in which 1 of 673 mutations of 10 MB committed beside 16 callers of queries.

**Cause.** All runs waited for the [exemption](../memory-budget.md#runs) in one queue. A query waited for 10 s, and a mutation for 5 s, or not at all behind 16 runs of any kind. So the oldest waiter was always a query.

**Fix.** Queries, mutations and the server's own transactions take turns, and only mutations count toward the 16. In the same test, 26 of 511 mutations committed; the server runs one such call at a time.

**Failed attempts.**

- Turns alone left no query with an answer: each got its turn just before its caller timed out, and then ran for nobody.
- Serving the queries first that had over half of their time left got 16 of 55 to run in time. The others ended with `unavailable`, which named no cause.

A query now waits for at most 5 s in all, and not at all once its caller has left. The caller of a single query gets that `overloaded`, where the server had retried until the timeout. A subscription is retried as before.

**Cost.** A burst of large queries gets refusals after 5 s, of which some would have been answered within 10 s. The clients retry them.

**Tests.** `TestWaitingQueriesGetNoLargeMutationRefused`, which was an expected failure, `TestLargeMutationTakesTurnsWithALongQueueOfQueries`, `TestQueriesFinishInTimeBehindALongQueue`,
`TestAbandonedQueryStopsWaitingForMemory` and `TestSingleQueryGetsItsRefusalAtOnce`.
