# A frozen tab blocked the mutations of other tabs

- **Found by:** a lead from an independent test of the TypeScript client, then reproduced in Chromium. Release 9c81c87 has it too.
- **Symptom:** A tab was frozen just after its client had started. Another tab was connected, but neither stored nor sent its mutation, and had no `storageError`.
- **Cause:** Every request for the locks of queues first took one global Web Lock, without a timeout. A frozen tab is granted that lock, and does not release it.
- **Fix:** The global lock only keeps two tabs from splitting several queues, so a request for one queue omits it. The mutation then committed within 13 ms in 2 of 2 runs, and before in neither of 2 within 15 s.
- **Cost:** None.
- **Why it stayed open:** It still blocks if both tabs find two or more queues of other tabs. Continuing after a timeout could split the queues of one tab and reorder them, so that was not tried.
  If the tab freezes before the IndexedDB database exists, the other's storage fails instead. Its mutation continued in memory after 48 s, in one run in a background tab.
- **Tests:** storage.test.ts, "while a suspended tab holds the global lock", and the expected failure "the locks of several queues wait for a suspended tab".
- **Closed by:** [a named user and a locked queue](../named-user-and-locked-queue.md). user.test.ts and storage.test.ts replace the tests above.
