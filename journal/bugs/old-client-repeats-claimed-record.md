# A client of 9c81c87 repeated its own mutation after a newer client had sent it

- **Found by:** an independent test of client upgrades and downgrades on one storage.
- **Symptom:** Without Web Locks, the old client stored three mutations. A new one sent them and was killed before the replies. After a downgrade they ran again.
- **Cause:** The new client published the request id only in a claim. The old client ignores claims, and generated another id.
- **Fix:** Once the clients agree on the id, a record that has none is rewritten with it before it is sent. Only the old client stores such records.
- **Cost:** One more write for each of them. Their id cannot be withdrawn after a refusal, so one that then waits until the id expires ends with `outcome_unknown`.
- **Test:** claims.test.ts, "a record of format version 1 has its request id".

## The rewrite blocked a queue in a nearly full storage

- **Found by:** an independent test of the fix above, which caused it.
- **Symptom:** With 500 to 6,000 characters of quota left, none of 60 mutations of 9c81c87 was sent. A start after the request retention deleted up to 48 of them as expired.
- **Cause:** The claims of the first mutations used the remaining space, so even the oldest record could not be rewritten. The claims stayed, and the next client adopted their expired ids.
- **Fix:** If the rewrite fails, the client reports the storage error and sends under the claim alone.
- **Still open:** Such a mutation runs twice if the client is rolled back to 9c81c87 before the reply. Requiring the rewrite was the attempt to prevent that, and it lost mutations without any rollback. Withdrawing the later claims to make space for the oldest record has not been tried.
- **Tests:** claims.test.ts, "is sent under its claim if the storage is too full", and the expected failure "a full storage hides the request id".
- **Since replaced:** [A stored queue has a named user and a real lock](../named-user-and-locked-queue.md), which replaced the claims and the tests above.
