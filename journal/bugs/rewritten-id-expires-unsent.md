# The request id in a rewritten record of 9c81c87 expires unsent

- **Found by:** a review of the [fix that rewrites such records](old-client-repeats-claimed-record.md). It was shown with a mock server and storage, not on real processes.
- **Symptom:** Without Web Locks, a client lost its connection or closed while it wrote the request id into a record of 9c81c87. A client that started 25 hours later made the first attempt with that id.
  A server refuses it as expired, so the mutation ends with `outcome_unknown` without having run. If the rewrite fails, the later client uses a new id.
- **Cause:** A disconnect withdraws the claim of an unsent id, but not the copy in the record.
- **Rejected without a trial:** Writing the old record back. Another client, old or new, sends an id that it finds in a record without leaving a claim, so the writer cannot know that the id is unused,
  and a new one could run the mutation twice. Omitting the rewrite does that after a rollback. Both are worse than a reported failure.
- **Test:** claims.test.ts, the expected failure "a disconnect during the rewrite of a version 1 record".
- **Since replaced:** [A stored queue has a named user and a real lock](../named-user-and-locked-queue.md), which replaced the claims and the tests above.
