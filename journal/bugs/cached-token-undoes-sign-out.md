# A cached page's last token undoes a sign-out

- **Found by:** an independent test of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** A second page signed one user out and another in. After Back while offline, a mutation was stored for the first user, and later committed as that user, in 3 of 3 trials.
- **Cause:** The app's `getToken` returned its last token from a variable of the cached page. The docs advised returning the last token, and did not say where to keep it.
- **Why it stayed open:** The client learns its user from tokens alone, and cannot distinguish a leftover token from that user's next sign-in. Refusing it would lock out a user who has signed in again, so no fix was attempted.
- **Workaround:** The docs now say to keep the token in a shared store, and to delete it at a sign-out. With `sessionStorage`, the mutation committed as the second user in 3 of 3 trials.
- **Test:** storage.test.ts, "the last token of a cached page undoes a sign-out", expected to fail.
- **Closed by:** [a named user and a locked queue](../named-user-and-locked-queue.md). user.test.ts and storage.test.ts replace the tests above.
