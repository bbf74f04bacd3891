# A restored cluster skipped the rest of a backfill

- **Found by** an independent test of backup and restore.
- **Symptom.** A backup began while a deploy built an index on 200,000 rows. The restored cluster finished the deploy, and a query on the index returned 35 rows of 200.
- **Cause.** [A backfill lists its rows at a stored timestamp](backfill-never-ends.md). A restore writes all rows above that timestamp, so the table looked empty.
- **Fix.** A server that takes over a backfill lists the rows at its own snapshot, up to the stored last key.
- **Cost.** After a takeover, the scan also covers the rows that were inserted below that key meanwhile.
- **Test.** `TestBackfillContinuesAfterARestore`.
