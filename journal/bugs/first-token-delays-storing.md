# Mutations are not stored while the first `getToken` hangs

- **Found by:** an independent test of the documents.
- **Symptom:** `isStored` took 10 s instead of one disk write, with no `storageError`. A reload in that time loses the mutation.
- **Cause:** The key of a record names its user. A client has none until `getToken` returns, fails or times out.
- **Why it stayed open:** No fix was tried. Presuming the last user at once would fail the first mutations of every other user who signs in, with `unauthenticated`.
- **Test:** storage.test.ts, the expected failure "a mutation is not stored while the first getToken hangs".
- **Closed by:** [a named user and a locked queue](../named-user-and-locked-queue.md). user.test.ts and storage.test.ts replace the tests above.
