# A second client replaces the tab's session, and a stored mutation fails

- **Found by:** an independent test of the TypeScript client in Chromium.
- **Symptom:** A page had two clients for one URL, with different `getToken` functions of one user. Offline, the second had no token as the user followed a link. The next page stored a mutation, and the tab closed. In the next tab it ended with `unauthenticated`: in 6 of 6 trials if that `getToken` was pending, and in 3 of 3 if it had failed.
- **Cause:** The second client opened a replacement session, which overwrote the tab's confirmed one. With a pending `getToken` it did so on `pagehide`, a regression from [an earlier fix](cached-mutation-runs-as-next-user.md). The case of a failed one is older.
- **Fix:** On `pagehide`, a client opens a session only if the tab has none. No cost is known.
- **Why it stayed open:** A failed `getToken` still replaces the session. As [after `setAuth`](replaced-get-token-fails-mutation.md), the client cannot distinguish it from another person's sign-in, so no fix was attempted.
- **Tests:** storage.test.ts, "the pagehide of a second client", and "a second client's failed getToken", expected to fail.
- **Closed by:** [a named user and a locked queue](../named-user-and-locked-queue.md). user.test.ts and storage.test.ts replace the tests above.
