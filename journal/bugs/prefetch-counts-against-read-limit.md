# Prefetched rows counted against the read limit

- **Found by** an independent test of the subscription server.
- **Symptom.** A query of 10 rows of 900 kB got the final `limit_exceeded` on a cold or small cache, and its result on a warm one.
- **Cause.** Each index scan prefetched 64 rows. The run kept all that it had fetched, and failed once they exceeded 512 MiB.
- **Fix.** Only the rows that the function asks for count. Beyond 512 MiB of fetched rows, the run discards them and stops prefetching.
- **Cost.** Such a run reads its remaining rows one at a time.
- **Tests.** `TestPrefetchedRowsDoNotCountAgainstTheReadLimit` in `internal/server/cache`.
