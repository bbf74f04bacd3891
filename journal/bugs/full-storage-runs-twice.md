# With a full storage, two tabs ran one queue twice

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** Two plain HTTP tabs with no quota left connected together, and 20 calls made 39 log entries.
- **Cause:** A client that cannot store a request id removes the record and sends from memory. Without exclusive locks both did
  so, with different ids.
- **Fix:** Clients derive the id that they propose from the record's key and the number of hours since it was queued, so they
  agree without a write. Refusing to send without a claim was rejected: a queue that fills the storage itself would never drain
  after a restart.
- **Cost:** Without Web Locks, such an id is up to an hour old at its first attempt, so it can be retried for 23 to 24 hours. If a
  short `--request-retention` or a restored backup refuses it, the client takes a new id, at one more round trip for each
  mutation. If another client has claimed it too, or the storage is full, the mutation ends with `outcome_unknown` instead.
- **Later:** The initial id of full-storage-reload-loses-queue.md replaced these ids.
- **Test:** claims.test.ts, "with a full storage".
