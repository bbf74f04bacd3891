# A backfill followed the rows that writers appended

- **Found by** an independent test of functions and deploys.
- **Symptom.** At 27,000 inserts a second, an index on 79,000 rows had processed 646,000 rows after 45 s, and was falling behind.
- **Cause.** Each batch scanned to the end of the table at a new snapshot, and its range conflicted with inserts.
- **Fix.** A batch lists its keys at the snapshot at which the scan of the table began, and reads only those keys in its transaction. If
  that snapshot has been collected, it takes a new one, and still ends at the original last key.
- **Rejected.** The last key alone: one high key, or keys such as `[truck, sequence]`, put the inserts below it.
- **Cost.** Each row is read twice. An index on 300,000 idle rows took 2.6, 3.5 and 2.6 s, against 2.6, 3.1 and 1.7 s before (alternating
  runs on four cores). Reading every key by itself took 4.6 to 5.7 s, so a first attempt reads their range instead.
- **Test.** `TestBackfillSkipsRowsThatAreInsertedAheadOfIt`.
