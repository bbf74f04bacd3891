# After any write, a range with a large `in` timed out

- **Found by:** an independent test of indexes.
- **Symptom:** A mutation inserted one row, collected 60,000 rows of 1,000 depots, and failed with `unavailable` after 10 s. With the insert after the read, it took under a second.
- **Cause:** For each row, the iterator sought the write buffer once for every span.
- **Fix:** It keeps the next write of each span in a sorted list, and seeks again only in a span whose write it has consumed, or that the mutation has written since. Rebuilding the list after each write would have left a loop that patches its rows as slow as before.
- **Cost:** From such a scan on, a mutation keeps a slice header for each key that it writes.
- **Test:** `TestMergedScanSeeksOnlyTheSpanOfEachWrite`; `TestSessionMatchesModel` covers writes during a scan.
