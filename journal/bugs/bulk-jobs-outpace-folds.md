# `count()` failed for 30 s after a build or an import

**Found by.** An independent test of indexes.

**How it showed.** After a deploy had added an aggregate index to 2 million rows in 300,000 groups, a count got `limit_exceeded` for 22 to 31 s.

**Cause.** A batch writes one delta for each of its groups, on up to 32 workers, and one task folds an index. Nothing made the writers wait, and each delta counts as a row read.

**Fix.** Before each batch, a backfill or an import folds its table's deltas until one transaction has taken all that remain. It shares the state of the server's own task, so the two do not conflict, and it
does not depend on that task or on another server.

**Cost.** Such a job now runs at the rate of the folds. Importing those rows, building the index and getting the first count took 120 and 123 s on 3 cores, against 75 s in one run before.
That run ended with up to a million deltas still unfolded. Folding ranges of an index in parallel was not tried.

**Not fixed.** Ordinary mutations do not wait. They would have to write more deltas than one task folds, which was about 55,000 a second.

**Test.** `TestBackfillLeavesFewDeltas`.
