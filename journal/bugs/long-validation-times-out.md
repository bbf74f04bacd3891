# Validation outlasted the timeout of its locks

**Found by.** An independent test of commits.

**How it showed.** With 8 million deleted rows before the head of a queue, a mutation without a conflict took up to 10 s or failed.

**Cause.** Above 128 recent writes per read span, validation scanned the span on disk, with every tombstone. The transaction timed out during that scan.

**Fix.** If the history in memory reaches back to the snapshot, ranges are validated against a copy of it, outside the region's actor. A snapshot
that is older than the history, which holds 10 s or 64 MiB, still needs the scan.

**Cost.** A copy of the headers of the commits since the snapshot.

**Test.** `TestValidationOfARecentSnapshotScansNoTombstones`. `TestScansOfTombstonesDelayNoOtherRegion` waits until the history has expired, so that it still scans.
