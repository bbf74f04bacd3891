# A row was absent until the rewrite of a longer lifetime reached it

- **Found by** the author of the [rewrite](longer-lifetime-precedes-its-deploy.md), as its cost.
- **Symptom.** After a deploy from 1 to 3 hours, a query counted only the rewritten rows once the old expiry had passed. A mutation could take the key or the unique values of such a row, which was then lost.
- **Cause.** Storage, the cache, the patcher and exports all trusted the stored expiry.
- **Fix.** While a table is being extended, a value whose stored expiry has passed since the activation is in doubt.
  - The cache and exports ask storage for those values too, by the new field `expired_after` of a read. What the cache held before the activation has them already.
  - The row's field decides. An index entry is live if its row is, and has the same stored expiry, since the entries of an expired row stay when its key is used again.
  - An insert reads its key instead of assuming that it is absent, since a commit checks that by the stored expiry. A read with a value in doubt is not patched.
  - The tombstone that a delete wrote for an absent row is gone, and so is the rewrite's skipping of a row whose unique values were taken.
- **Correction,** after an independent test: A read-ahead ran from one table into the next, and cached the values in doubt there as absent. It now ends with its index
  (`TestReadAheadFromAnotherKeyHidesNoRowThatAwaitsALongerLifetime`).
- **Rejected, by argument.**
  - Refusing reads of the table until the rewrite ends is an outage as long as the rewrite.
  - Suspending all expiry of the table shows rows beyond their new lifetime.
  - `includes_expired` would also send every row that expired before the deploy and is not swept yet.
- **Cost.** During the rewrite, an index entry in doubt costs a read of its row, in batches, and inserts into that table wait for a read. A change stream still has only the stored
  `expiresAt`, so its consumer may remove a row and then get it again.
- **Test.** `TestLongerLifetimeAppliesBeforeItsRewrite`, `TestSubscriptionsAndExportsHaveTheRowsThatAwaitALongerLifetime`, and `TestLongerLifetimeKeepsRowsThatExpireDuringItsRewrite`, which expected the absent row's code to be free.
