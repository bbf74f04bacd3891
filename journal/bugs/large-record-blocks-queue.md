# One large stored mutation blocked its user's queue for good

- **Found:** An independent test with a storage that cannot read a value above 2 MiB, as `AsyncStorage` on Android. After one mutation of 2.5 MB, every start rejected new mutations, in 3 of 3 runs. No device was used.
- **Cause:** The client wrote a record that it could not read back, and a restore fails as a whole so that no mutation overtakes a stored one.
- **Fix:** In a storage other than IndexedDB, a value above 500,000 characters is stored in parts, and takes effect with its manifest. Smaller records are unchanged. A client of 7038974d reports such a record as damaged, and keeps it.
- **Rejected:** Skipping a record after several failed reads. The client cannot tell such a record from a storage that fails for a while, and would then run mutations out of order.
- **Cost:** While a large record gets its request id, the storage holds it twice.
- **Records of earlier releases:** One of that size still blocked the queue. A record is now treated as damaged, and so is reported and kept, if the error of its read says that it is permanent: either of Android's two messages for a row
  that is too large, or the `NotReadableError` that Chromium gives for a value whose file is gone. The texts are from public bug reports; no device was used. Any other error still blocks the queue.
  If such a record becomes readable, it runs once, after later mutations.
- **Also rejected:** Writing a probe above 2 MiB, and comparing its error with the record's. Android's storage holds 6 MB, so the probe often would not fit.
- **Still open:** Any other error that never ends. Passing the record would neither lose nor repeat it, but if the error does end, the record runs after later mutations and may overwrite them.
  Until then, both cases give the same answers to every call of the storage, so successful reads of other keys prove nothing, and neither does a count of failures or of restarts.
- **Tests:** `storage.test.ts`. Its mock storage now has Android's message. An expected failure there shows what is open.
