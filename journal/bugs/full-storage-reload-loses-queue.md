# On a full storage, a reload after a brief connection loses stored mutations

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With 100 stored mutations and a full quota, a tab connected for 30 ms and then reloaded. None ran, and none was reported.
- **Cause:** `OutboxEntry` removes a record whose request id it cannot write, so that a restore cannot send it under a second id.
  It did so for the whole window of up to 256 mutations, which were then only in memory.
- **First fix:** With Web Locks, only the oldest record was removed. A reload still lost that one, or without Web Locks the window.
- **Fix:** No record is removed before its outcome. A record is stored with an initial request id and a second key, the "unused"
  marker. A full storage still takes deletes, so removing the marker publishes that id. An id with less than an hour left is not
  used: the client frees a reserve of 8 KiB and writes a new one. This replaced the removal, the hourly derived ids and their
  replacement (offline-mutations.md).
- **Rejected:** The reserve alone. It frees nothing in a storage that other data has filled beyond its quota, where no stored
  mutation could then be sent.
- **Cost:** A second key for each stored mutation, and without Web Locks a second write before it is stored. If even the reserve makes no room,
  a mutation that has waited 23 hours, or that an earlier release stored, is not sent. It gets `outcome_unknown` and stays stored for the
  next client. A test records this known issue.
- **Test:** storage.test.ts, "mutations sent from a full storage survive a reload" and "a queue that has filled the storage drains";
  queue-simulation.test.ts. In Chromium with a quota of 1 byte, a reload lost the first of 20 mutations before, and none after.
