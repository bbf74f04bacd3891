# An aborted call reports no effect, and another with its request id commits

- **Found by:** an independent test of the documents.
- **Symptom:** Offline, two calls shared a `requestId`. The second rejected with `TimeoutError`, which promises no effect, and the first then committed.
- **Cause:** The TypeScript client decides on `outcome_unknown` from the attempts of that call alone.
- **Why it stayed open:** No fix was tried. A search of the queue would miss finished calls and other clients. The complete fix, `outcome_unknown` for every abort with a caller's id, would also hide the certain outcome of an id that is used once.
- **Test:** storage.test.ts, the expected failure "an aborted call reports no effect".
- **Closed by:** [a named user and a locked queue](../named-user-and-locked-queue.md). user.test.ts and storage.test.ts replace the tests above.
