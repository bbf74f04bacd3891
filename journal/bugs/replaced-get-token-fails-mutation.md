# After Back, a stored mutation of the only user fails

- **Found by:** an independent test of the TypeScript client in Chromium. It is a cost of [following the tab's sign-in](cached-page-keeps-user.md); release 9c81c87 commits the mutation.
- **Symptom:** Offline, a second page called `setAuth` with a new, failing `getToken`. The user went Back, mutated, and closed the tab. In the next tab, `onRestoredOutcome` got `unauthenticated`, in 3 of 3 trials. Without the back/forward cache the result is the same.
- **Cause:** The cached page continues the second page's session, which has had no token, so its mutations may be someone else's.
- **Why it stayed open:** The client cannot distinguish that `setAuth` from another person's sign-in, whose mutations would commit as the previous user. A reported failure is the smaller harm, so the earlier fix stays.
- **Test:** storage.test.ts, "a later page's failing getToken", expected to fail.
- **Closed by:** [a named user and a locked queue](../named-user-and-locked-queue.md). user.test.ts and storage.test.ts replace the tests above.
