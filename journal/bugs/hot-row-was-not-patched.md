# Repeated writes to a large row ended the patching of its readers

- **Found by:** an independent test of patching.
- **Symptom:** 6,000 queries copied a counter of a row of 1 KB, which was written 30 times a second. They ran about 20,000 times in 15 s, and pushes
  took up to 5 s on 3 busy cores.
- **Cause:** A patch compares with the row at the query's label. A herd refreshes a query every 600 ms, and the cache keeps only 8 KiB of a row's
  history.
- **Fix:** A patch in a herd stores the rows of each changed read at its new label, once for all queries with that label. The next patch uses them if
  the cache lacks them.
- **Rejected:** A longer history in the cache, since each write copies its whole entry.
- **Cost:** A quarter of the memory for the outcomes of subqueries, and one lookup for each changed read of a patch in a herd.
- **Result:** 150,000 patches, no run and delays of up to 659 ms in the same test.
- **Test:** `TestHerdOfALargeRowThatChangesOftenIsPatched`.
