# A resume on the same server ran its query again

- **Found by:** A profile of `readset-bench chaos --faults busy-reset-sockets`.
- **Symptom:** After a reset of all sockets at 70% load, the resumes took 12 to 18 s, and half of the runs were not normal within 30 s.
- **Cause:** A query ended with its last socket, so each was removed from the index, run and registered again.
- **Fix:** A socket that ends without a close frame leaves its queries in the index for 20 s, without refreshes. [detached-queries.md](../detached-queries.md) has the design and the runs.
- **Cost:** Those queries use the client memory that is free, and count in `readset_queries`.
- **Still open:** One of nine runs was not normal within 30 s.
- **Tests:** `TestResumeOnTheSameServerNeedsNoRun`, `TestQueryOutlivesOnlyASocketWithoutACloseFrame`, `TestRandomHistoriesWithDetachedQueries`.
