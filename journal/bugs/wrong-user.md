# An offline mutation ran as another user

- **Found by:** a review of the client's documented limits; an independent test of the clients reproduced it.
- **Symptom:** Ann left without signing out, bob mutated while `getToken` failed, and the mutation committed as ann when she
  returned. Conversely, ann's mutation became bob's if `getToken` then returned bob.
- **Cause:** A record did not say that its user was only presumed.
- **Fix:** A session is one `getToken` function, continued through `sessionStorage` after a reload. If it has had the last user's
  token, its mutations are that user's. Otherwise their records carry the session's id, and run only if that session gets the
  user's token. In any other case they fail with `unauthenticated`, and the app gets their arguments.
- **Rejected:** Storing nothing without a token loses the queue of a driver who reloads offline.
- **Cost:** A user whose app replaces `getToken` offline, and who closes the tab before getting a token, has the later mutations
  refused. An app avoids that by returning the expired token. Someone who takes over the previous user's tab, or restarts the app,
  without a sign-out still counts as that user until a token says otherwise: see offline-queue-deleted-after-restart.md.
- **Test:** storage.test.ts, the five tests from "while the getToken of the last user fails"; offline.test.ts, "a mutation after a
  reload without a token".
