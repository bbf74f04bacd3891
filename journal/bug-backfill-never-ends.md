# A backfill followed the rows that writers appended

- **Found by** an independent test of functions and deploys.
- **Symptom.** At 27,000 inserts a second, an index on 79,000 rows had processed 646,000 rows after 45 s, and was falling behind.
- **Cause.** Each batch scanned to the end of the table at a new snapshot, and its range conflicted with inserts.
- **Fix.** A batch lists its keys at the snapshot at which the scan of the table began, and reads only those keys in its transaction. If
  that snapshot has been collected, it takes a new one, and still ends at the original last key.
- **Rejected.** The last key alone: one high key, or keys such as `[truck, sequence]`, put the inserts below it.
- **Cost.** Each row is read twice.
- **Test.** `TestBackfillSkipsRowsThatAreInsertedAheadOfIt`.
