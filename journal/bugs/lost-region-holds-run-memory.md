# Large mutations that waited for a lost region delayed the pushes of healthy tables

- **Found:** An independent review under load, before the release of [the memory of writes](../memory-of-writes.md) that caused it.
- **How it showed:** With `--memory 1GiB`, 12 callers retried inserts of 10 MB into a table without a majority. A subscription to 4 MB of another table got its pushes up to 6.1 s late.
- **Cause:** An insert reads nothing, so it met the lost region only in its commit. That kept its memory of runs, and the only exemption, for 10 s. The mutations behind it kept their partial reservations for 5 s.
- **Fix:** A large attempt that writes a held key waits for that key without memory, as one that reads it does; it checks before its commit, and while it waits for memory.
  A commit that began before the stall still keeps its memory, so a query can be exempt beside it. The largest delay is now 53 ms (one run).
- **Tried and undone:** Counting only mutations toward the limit of 16 waiters. That passes `TestKnownIssueLargeQueriesGetLargeMutationsRefused`, but in `TestMemoryBudget` only 7 of 2,020 large
  mutations committed, and the index build failed (one run, on a machine at a load of 150).
- **Rejected, not built:** A pool for each kind of run has two exempt runs of any size, while a commit is limited to 32 MiB of writes. A share for queries does not help a query that needs the exemption.
- **Cost:** The bound of the memory of runs grows by one commit. A large mutation that meets a held key runs once more.
- **Tests:** `TestLargeMutationsHoldNoMemoryWhileTheirRegionIsStalled`, `TestInsertStopsWaitingForMemoryOnceItsRegionStalls` and `TestOnlyAQueryIsExemptBesideAnExemptCommit`.
- **Since fixed:** Large queries and mutations [take turns for memory](../memory-guard.md): `TestWaitingQueriesGetNoLargeMutationRefused`.
