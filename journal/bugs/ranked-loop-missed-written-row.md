# A loop over `near` or `search` missed a row that the mutation had written

- **Found by:** an independent test of the indexes. The manual admitted the case of an inserted row.
- **Symptom:** At row A, a loop over A, B, C, D moved D between A and B, and then visited only B and C.
- **Cause:** The iterator fetched its matches again only when the next buffered match had been rewritten.
- **Fix:** The session logs the rows whose entries it writes. Before each step, the iterator ranks each of them alone, by running the index's own
  query over the entries of that row, and merges them with its batch.
- **Rejected:** A new batch after each write makes the reads of a loop that updates every row quadratic.
- **Cost:** One read of the write buffer for each such write. As over an ordered index, a row that the loop moves ahead is now always visited again;
  before, that depended on the size of the batch.
- **Test:** `TestEachStepOfARankedLoopSeesEveryWrite`, `TestRankedLoopThatMovesEachRowReadsLinearly`.
