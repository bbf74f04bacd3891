# A storage operation that never returned blocked every mutation

- **Found by:** an independent test of the clients.
- **Symptom:** After one tab deleted the database, no mutation of a new page was sent, with no `storageError`.
- **Cause:** Another tab's open connection blocked the deletion, and so every later `open`. No operation had a timeout.
- **Fix:** The connection closes on `versionchange`. A storage that completes nothing for 5 s counts as failed until its
  operations return. A write that timed out counts as possibly stored.
- **Cost:** None.
- **Test:** offline.test.ts, "an open tab does not block the deletion"; storage.test.ts, "a mutation continues in memory if the
  storage never answers".
