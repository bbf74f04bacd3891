# After a reload, another user's first token did not cancel presumed mutations

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** A mutation was stored for the last user while `getToken` failed. The tab reloaded and got the token of another
  user, but the mutation later ran as the first.
- **Cause:** Only a client whose own `getToken` had failed knew the presumed user, so the new page never opened that queue.
- **Fix:** The session, which survives a reload, records the presumed user. A token of another user fails the mutations that the
  session stored for that one.
- **Cost:** One optional field in `sessionStorage`.
- **Test:** storage.test.ts, "another user's first token fails the mutations of its sign-in".
