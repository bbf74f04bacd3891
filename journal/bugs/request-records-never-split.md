# A region of request records never split by size

**Found by.** An independent test of the operator's tools.

**How it showed.** 150 MB of replies stayed in one region, listed with 0.3 MB, at a limit of 8 MiB.

**Cause.** A measurement scanned only the rows, and replaced the estimate that had counted the records.

**Fix.** It scans both, and splits in the middle of whichever are larger. Records have 256 routing keys, so they fill at most 256 regions.

**Cost.** Each measurement of such a region reads its records.

**Test.** `TestRegionOfRequestRecordsSplitsBySize`.
