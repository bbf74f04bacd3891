# The memory of runs is outside the budget of clients

**Found by** the review of [client memory](../client-memory.md).

**Symptom.** One caller sends queries that each read 100 rows of 1 MB, to a server with `--client-memory 256MiB` and `--cache-size 32MiB`. One such query peaks at 0.5 GiB, and 100 at 5 to 6 GiB.

**Cause.** A run has limits of its own, but nothing bounds their sum. A run that waits for storage holds its rows and no processor, so hundreds can be in progress.

**Attempts.** Both were built, and neither was kept. Peak resident memory and answers within 10 s, in one run each on four cores:

| Design | 20 queries | 100 queries |
|---|---|---|
| Unchanged | 4.4 GiB, 10 answered | 6.2 GiB, none |
| A run above 4 MiB discards its fetched rows while all runs hold over 128 MiB of them | 2.6 GiB, 20 answered | 3.8 GiB, none |
| A run above 4 MiB fails with `overloaded` while all runs have read over 256 MiB | 1.5 GiB, none answered | 2.4 GiB, none |

The first lowers the peak, but is no bound: it misses replies that are arriving, read-ahead, and the rows that a function keeps. Under the second no query finished, probably because the scheduler
retries a refused run after 50 ms, and the runs keep displacing each other.

**Fix.** Runs wait for memory, oldest first: see [the memory budget](../memory-budget.md), and `TestLargeRunsAllFinishWithinTheirMemory`.
