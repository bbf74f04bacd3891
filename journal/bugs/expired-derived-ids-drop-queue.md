# Expired derived ids dropped a queue at a restart

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With a `--request-retention` of 20 s and no Web Locks, a restart after the third of 40 queued mutations ended the
  other 37 with `outcome_unknown`.
- **Cause:** The whole window was stored and sent with derived ids that had already expired. An id can be replaced only while
  all of its attempts are known to have been refused, and a restart or a disconnect loses that knowledge.
- **First fix:** A mutation whose derived id would be over 15 s old gets it only when it is the oldest in the queue, or once the
  connection has accepted an id of that age. Proposing a fresh id first was rejected: a client with a full or cleared storage
  would not see it, and would run the mutation again under the derived id.
  A disconnect during that single attempt still ended its mutation with `outcome_unknown`.
- **Fix:** No mutation tests its own id. The client calls a function that does not exist, with an id dated an hour before the old
  one. After `request_expired` it takes a new id, and a lost answer leaves nothing in doubt. An id is never replaced after an attempt.
- **Cost:** Without Web Locks, a queue that has waited between 5 s and an hour takes one more round trip and one more request
  record, or one for each mutation if the retention is short.
- **Test:** claims.test.ts, "a first attempt has an old request id only if an hour is left"; queue-simulation.test.ts, "a short
  retention". With a real retention of 20 s and a disconnect after the first attempt, the log was `[2,3]` before and `[1,2,3]` after.
