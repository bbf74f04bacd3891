# Large mutations took both tiers beyond `--memory`

**Found by.** An independent test of the limits.

**How it showed.** 128 concurrent mutations, each with 20 bytes of arguments and 10 MB of writes, took a server with `--memory 1GiB` to 3,407 to 3,724 MiB. Through four servers, they took a majority of
such storage nodes to 1,456 to 2,433 MiB at once. Most calls ended with `outcome_unknown`.

**Cause.** A server counted only what a run had read, and only until the function returned. Storage admitted transactions by their number, and trimmed its recent commits once a second.

**Fix.** Both tiers reserve the bytes of a transaction until its outcome, and a replica trims its recent commits after each 2 MiB. [The memory of writes](../memory-of-writes.md) has the design and the costs.

**Tests.** `TestWritesReserveTheirMemory`, `TestLargeCommitsStayWithinTheMemoryOfRuns`, `TestFirstPartReservesTheWholeTransaction`, `TestSmallTransactionsAreBoundedInBytes` and `TestHistoryIsTrimmedBetweenTwoMaintenances`.
