# A reload on plain HTTP lost the queue

- **Found by:** a review of the client's documented limits.
- **Symptom:** A page that is not a secure context had no default storage.
- **Cause:** It has no Web Locks, without which two tabs could give a record two request ids.
- **Fix:** With the claims of runs-twice.md, IndexedDB is the default in every browser context. Node has no default location
  for data, so its default is still memory, with `isStored` false.
- **Cost:** On such a page, a tab also lists and sends the stored mutations of other tabs.
- **Test:** offline.test.ts, "on plain HTTP they survive a reload".
