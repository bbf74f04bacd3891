# A mutation of 5,000 rows timed out while an aggregate index was built

- **Found by:** an independent test of indexes.
- **Symptom:** With a round trip of 2 ms, a mutation that took 0.2 s before the deploy failed with `unavailable` after 10 s.
- **Cause:** Each write read its row's marker in a round trip of its own. Prefetches covered only rows.
- **Fix:** A mutation prefetches the markers with the rows of queued operations, of imports and of a scan of a secondary index. A scan in primary key order still relies on read-ahead.
- **Cost:** During the build, a mutation also fetches the markers of rows that it only reads. The entries of a pending unique index are still read one at a time.
- **Test:** `TestPrefetchIncludesTheMarkersOfAPendingAggregateIndex`.
