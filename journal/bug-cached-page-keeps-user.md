# A cached page keeps a user who has signed out

- **Found by:** a lead from an independent test of the TypeScript client, then reproduced in Chromium. Release 9c81c87 has it too.
- **Symptom:** Offline, a second page called `setAuth(undefined)`. After Back, with a failing `getToken`, the first page stored a new mutation in the queue of the user who had left. Without the back/forward cache it stored nothing.
- **Cause:** `setAuth` changes one client. A cached page keeps its own, whose user changes only when `getToken` returns.
- **Open:** No fix was tried. The client would have to adopt the tab's session on `pageshow`, but that also changes with each new `getToken` of the same user, whose offline results and promises would then be dropped.
- **Test:** storage.test.ts, the expected failure "a cached page keeps its user".
