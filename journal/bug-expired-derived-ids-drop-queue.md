# Expired derived ids dropped a queue at a restart

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With a `--request-retention` of 20 s and no Web Locks, a restart after the third of 40 queued mutations ended the
  other 37 with `outcome_unknown`.
- **Cause:** The whole window was stored and sent with derived ids that had already expired. An id can be replaced only while
  all of its attempts are known to have been refused, and a restart or a disconnect loses that knowledge.
- **Fix:** A mutation whose derived id would be over 15 s old gets it only when it is the oldest in the queue, or once the
  connection has accepted an id of that age. Proposing a fresh id first was rejected: a client with a full or cleared storage
  would not see it, and would run the mutation again under the derived id.
- **Cost:** Without Web Locks, one more round trip for a queue that has waited over 15 s.
- **Still open:** A disconnect or restart during that single attempt ends its mutation with `outcome_unknown`. A retention
  below 15 s exposes every mutation that has waited less than that.
- **Test:** claims.test.ts, "old derived ids are sent one at a time" and "a disconnect ends a mutation whose derived id had
  already expired".
