# Restarts of servers with change streams blocked backups for an hour

- **Found:** An independent check of a record of requests. After 16 restarts with 16 streams, all 256 protections were taken.
- **Cause:** Each stream holds versions under a random id, which only the end of its handler passed to a shared id.
- **Fix:** That step is gone. A stream that starts while the table is half full passes the holds of all streams to the shared ids of their minutes.
- **Rejected:** Shared ids from the start. No stream could end a hold that it has passed, so storage would always keep an hour of versions.
- **Found in the fix, by reading:** The list of holds may be old, so a hold that had just advanced got the earlier expiry of its last position. A shared hold now expires an hour after the compaction,
  which can keep versions for up to an hour longer. And the first refusal of a full table ended the compaction; it now continues with the shared ids that exist.
- **Open:** A full table with no such id. Deleting first could lose the freed entry to another stream, so this needs an atomic replacement in storage.
- **Tests:** `TestHoldsOfEndedReadersStayButDoNotFillTheTable`, `TestCompactionCoversAHoldThatAdvancedAfterTheListing` and `TestCompactionOfAFullTableUsesItsSharedIDs`.
