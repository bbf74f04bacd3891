# A cached page kept a user who had signed out

- **Found by:** two independent tests of the TypeScript client in Chromium. Release 9c81c87 has it too.
- **Symptom:** A second page signed one user out and another in. After Back, with a failing `getToken`, the first page showed the first user's results, and a new mutation later committed as that user.
  After any Back, old results also counted as current for 5 to 26 ms.
- **Cause:** A cached page keeps its client, which read the tab's session only once, and learned of its closed socket only from a later event.
- **Fix:** On `pageshow`, the client adopts the tab's session, as a reload does. If that may be another user's, it acts as after `setAuth`. Otherwise it only reconnects.
- **Cost:** Back also drops the results if `sessionStorage` was cleared or is denied, or if a later page's new `getToken` has had no token. A client with `storage: null` has no sessions, and waits for a token as before.
  In the case of the new `getToken`, [a stored mutation of the only user can fail](replaced-get-token-fails-mutation.md).
- **Tests:** storage.test.ts, those that start with "a cached page".
