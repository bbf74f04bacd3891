# A sign-out was not stored

- **Found by:** an independent test of retries and identities.
- **Symptom:** A mutation after a sign-out committed as the signed-out user.
- **Cause:** The client compared with its cached last user, which another client had since overwritten.
- **Fix:** The last user is not cached, and a sign-out always writes.
- **Cost:** One storage read for each connection attempt.
- **Test:** storage.test.ts, "a sign-out is stored although this client has stored one before".
