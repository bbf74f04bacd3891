# A client of 9c81c87 repeated its own mutation after a newer client had sent it

- **Found by:** an independent test of client upgrades and downgrades on one storage.
- **Symptom:** Without Web Locks, the old client stored three mutations. A new one sent them and was killed before the replies. After a downgrade they ran again.
- **Cause:** The new client published the request id only in a claim. The old client ignores claims, and generated another id.
- **Fix:** Once the clients agree on the id, a record that has none is rewritten with it before it is sent. Only the old client stores such records.
- **Cost:** One more write for each of them. Their id cannot be withdrawn after a refusal, so one that then waits until the id expires ends with `outcome_unknown`.
- **Test:** claims.test.ts, "a record of format version 1 has its request id".
