# A backfill could skip rows after an unknown outcome

- **Found:** An independent test of the core, by reading. A unit test then gave an index that lacked 19 of 400 rows.
- **Cause:** A batch ends at 4 MiB, and resumed after its last run. If rows had shrunk, that run went further than an earlier one which proved to have committed.
- **Fix:** Each run takes at most the rows that the previous run processed.
- **Test:** `TestBackfillResumesAfterTheRunThatCommitted`.
