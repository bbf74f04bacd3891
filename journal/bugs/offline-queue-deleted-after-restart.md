# A queue from an offline start was deleted after a restart

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** A user opened the app while `getToken` failed, queued three mutations and restarted the browser. All three ended
  with `unauthenticated`.
- **Cause:** Their records needed a token from the same session, which ends with the tab or process.
- **Fix:** A tab or process that has had neither a token nor a sign-out continues the last user's sign-in. Its mutations fail only
  if its first token is another user's. Confirmation is required only after the client has seen the sign-in change.
- **Cost:** Another person who starts the app without a token, after a user who did not sign out, counts as that user. The client
  receives the same calls in both cases, so no rule can keep one queue and refuse the other. A test records this known issue.
- **Why it stays open:** Take two histories after ann's last token: ann starts the app offline, queues a mutation, and later returns; or bob does
  the first two steps. The storage, the calls and the results of `getToken` are equal, yet the mutation must run only in the first. Both rules have been
  built: refusing (wrong-user.md) gave this bug, and running gives the other. Storing nothing without a token loses the first queue as
  well. The same holds if bob takes over ann's open page. Only the app knows, and it can say so with `setAuth(undefined)` or an expired token.
- **Test:** storage.test.ts, "after a restart with a failing getToken" and the two tests after it.
