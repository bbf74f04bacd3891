# With a full storage, a disconnect deleted a queue unsent

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** A plain HTTP tab with no quota left lost its connection before it sent 100 restored mutations. All ended with
  `outcome_unknown`, and none ran.
- **Cause:** A client that cannot store a request id removes the record. The disconnect withdrew the id, and the next save took
  the client's own removal for that of another client.
- **Fix:** An entry that has removed its shared record keeps its request id, since another client may have sent the same one.
- **Cost:** That id ages while the client is offline. Once it has expired, the mutation ends with `outcome_unknown`.
- **Test:** claims.test.ts, "with a full storage, a mutation survives a disconnect".
