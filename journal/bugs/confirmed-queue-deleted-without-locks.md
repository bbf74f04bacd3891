# The confirmation of a restored mutation was not stored

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** A plain HTTP tab queued without a token, reloaded, got the user's token offline and closed. The next tab deleted
  the mutation.
- **Cause:** Without Web Locks only a record's creator writes it, so it kept its `unconfirmedSessionId`.
- **Fix:** The restoring client writes a confirmation marker, which later restores apply.
- **Cost:** One more key for each such mutation.
- **Test:** storage.test.ts, "the confirmation of a restored mutation's user is stored".
