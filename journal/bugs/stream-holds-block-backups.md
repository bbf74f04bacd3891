# Restarts of servers with change streams blocked backups for an hour

- **Found:** An independent check of a record of requests. After 16 restarts with 16 streams, all 256 protections were taken.
- **Cause:** Each stream holds versions under a random id, which only the end of its handler passed to a shared id.
- **First fix:** A stream that started while the table was half full passed the holds of all streams to the shared ids of their minutes.
- **Rejected:** Shared ids from the start. No stream could end a hold that it has passed, so storage would always keep an hour of versions.
- **Found in the fix, by reading:** The list of holds may be old, so a hold that had just advanced got the earlier expiry of its last position. A shared hold now expires an hour after the compaction,
  which can keep versions for up to an hour longer. And the first refusal of a full table ended the compaction; it now continues with the shared ids that exist.
- **What that left:** A full table with no such id. Deleting first could lose the freed entry to another stream, and a backup compacted nothing.
- **Fix:** From cluster version 23 on, the system region merges each protection beyond the 256th into one entry for the minute of its timestamp, up to 256 such entries.
- **Cost:** The owner of a merged protection cannot end it, so versions stay for up to an hour longer. Below version 23 the servers still compact, and a full table can refuse.
- **Found in that fix,** by an independent test: I had removed the compaction, so below version 23 any 256 ended streams blocked backups, which they did not in 7038974d.
- **Tests:** `TestHoldsOfEndedReadersStayButDoNotFillTheTable`, `TestFullTableAcceptsHoldsAndBackups`, `TestMergedHoldsExpire`, `TestMergedProtectionsAreBounded`, `TestEndedStreamsBlockNoBackupAtAnyClusterVersion`, and those of `compaction_test.go`.
