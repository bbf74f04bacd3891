# A committed mutation was reported as rejected

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** A second plain HTTP tab reported `unauthenticated` for a mutation that the first tab had committed.
- **Cause:** `revoke` checked claims, but not the request id in the record. The creator could also publish an id between that
  check and the removal.
- **Fix:** `revoke` writes a cancellation marker and then reads all published ids. A sender publishes its id and then reads the
  markers.
- **Cost:** Without Web Locks, one write and a key for 24 hours for each cancelled mutation that was stored. If that write fails,
  the outcome is `outcome_unknown`.
- **Test:** storage.test.ts, "an unconfirmed mutation that its creator has sent".
