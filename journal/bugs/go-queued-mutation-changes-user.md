# The Go client sent a queued mutation as the next user

- **Found by:** an independent test of retries and identities.
- **Symptom:** A mutation that ann made while disconnected committed as bob.
- **Cause:** Identities were compared only for a mutation in doubt.
- **Fix:** Each query and mutation gets the identity of the newest token when it is made, and is sent under no other.
- **Cost:** A call that is made after the app changed users, but before the client fetched that token, may fail with
  `unauthenticated`.
- **Test:** `TestQueuedMutationIsNotSentAsAnotherCaller`.
