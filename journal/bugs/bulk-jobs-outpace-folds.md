# `count()` failed for 30 s after a build or an import

**Found by.** An independent test of indexes.

**How it showed.** After a deploy had added an aggregate index to 2 million rows in 300,000 groups, a count got `limit_exceeded` for 22 to 31 s.

**Cause.** A batch writes one delta for each of its groups, on up to 32 workers, and one task folds an index. Nothing made the writers wait, and each delta counts as a row read.

**Fix.** Between batches, a backfill or an import folds the deltas of the indexes that it writes, if they exceed what one transaction takes. It shares the state of the server's own task, so the two do not conflict, and it
does not depend on that task or on another server.

**First attempt.** A backfill folded every aggregate of the table before each batch, however few deltas it had. An independent test of the fix found that steady writes then used up each step of 1 s, so a deploy never ended.

**Cost.** Such a job now runs at the rate of the folds. Importing those rows, building the index and getting the first count took 120 and 123 s on 3 cores, against 75 s in one run before.
That run ended with up to a million deltas still unfolded. Folding ranges of an index in parallel was not tried.

**Not fixed.** Ordinary mutations do not wait. They would have to write more deltas than one task folds, which was about 55,000 a second.

**Test.** `TestBackfillLeavesFewDeltas`, `TestBulkJobDoesNotFoldTheDeltasOfSteadyWrites`, `TestSlowFoldsDoNotStarveABackfill`.
