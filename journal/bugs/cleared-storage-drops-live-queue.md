# A cleared storage dropped the queue of a running client

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** After a plain HTTP tab's IndexedDB was cleared, its two unsent mutations ended with `outcome_unknown`.
- **Cause:** A missing record without a claim counted as another client's cancellation.
- **Fix:** A cancellation leaves a marker. Without one, the record's creator stores and sends it again during its first hour, in
  which any claim that was cleared had the same initial id. A client that had restored the record took the clearing for another
  client's answer, and dropped the mutation silently. It now sees that the reserve key has gone too, and reports `outcome_unknown`.
- **Still open, with no fix possible:** Neither a restored mutation nor one over an hour old is sent. Without locks a second client may
  have acted on the record, and the clearing erases the only evidence. The creator may have aborted a restored one, with the promise
  that it never runs. An old one may have been sent under a new id, which every mutation needs at some age, since ids expire. A longer
  period for the initial id only moves that age, and takes as much from the 24 hours of retries.
  A lock made of IndexedDB is cleared with the records: see other-tab-overtakes-unstored-mutation.md.
- **Test:** claims.test.ts, "after the storage is cleared", "a restored mutation whose record is gone", and the two known issues.
- **Since replaced:** [A stored queue has a named user and a real lock](../named-user-and-locked-queue.md). A page without Web Locks stores no new mutations, and the claims and those tests are gone.
