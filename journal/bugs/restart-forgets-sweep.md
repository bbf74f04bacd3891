# A restart forgot a pending sweep

**Found by** a run with 31 million rows. After a SIGTERM, one node stayed at 5.6 GB while the others fell to 3.2 to 4.7 GB.

**Cause.** The leader records a sweep as done when it proposes the sweep, but each replica kept its position only in memory. A region without further
writes never gets another sweep. The new regions of a split and the recipient of a snapshot lost the sweep too, and a sweep that was ordered during another
skipped the keys that the first had passed.

**Fix.** The spans that a replica has yet to sweep are a queue in its stored region state. A split divides the queue, and a snapshot carries it along with the
rows that it describes. A state without a queue is from an earlier release, and is swept once, which removes the garbage that such a release forgot.

**Rejected.** Letting the leader repeat a sweep until every replica reports it needs a message, and scans every replica again for the sake of one.

**Cost.** One throttled scan of each region after the upgrade. A restart repeats the steps since the last checkpoint, at most 10 s of them.

**Test.** `TestInterruptedSweepEndsWithoutFurtherWrites`, with a restart, a split and a snapshot.
