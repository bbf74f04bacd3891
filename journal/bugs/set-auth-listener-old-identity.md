# A listener inside `setAuth` acted as the previous user

- **Found by:** an independent test of retries and identities.
- **Symptom:** A mutation from a connection listener committed as the previous user.
- **Cause:** Listeners ran before the identity was replaced, and those of subscriptions even before the old connection was closed.
  A refresh that returned another user did the same.
- **Fix:** The client replaces the identity, clears all results and closes the connection before it calls any listener.
- **Cost:** None.
- **Test:** identity.test.ts, "listeners that run when ... changes the user".
