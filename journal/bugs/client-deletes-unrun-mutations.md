# The client deleted stored mutations that had never run

- **Found:** Independent tests of the offline queue, each in 3 of 3 runs. A date three days behind or two days ahead, and a clock ten minutes slow after a restore, each deleted 3 of 3 stored mutations.
  A limit of 5 calls in 2 s deleted 3 of 8. A mutation made on `pagehide` was stored as sent, never arrived, and expired a day later.
- **Cause:** The client took any final refusal as the mutation's outcome, also where it had caused the refusal itself: it dated ids by the device's clock, sent calls that were hours apart in one burst, and
  stored an id for an attempt that a closing page could not make. The id of a mutation whose attempts were all refused also stayed, and expired in a later outage.
- **Fix:**
  - `hello` has the server's time, by which both clients date the ids of mutations and actions at their first attempt. A forward step of the device's clock may be a suspension or a correction, so after one of over an hour the client reconnects first.
  - A mutation whose attempts were all refused becomes unsent again at a disconnect.
  - A stored mutation that has waited for a connection also waits for a rate limit, and then takes a new id. The record of the refusal excludes every attempt with the old id. Until the queue is empty, it sends one mutation at a time, and the others are stored as unsent.
  - From `pagehide` on, mutations are stored as unsent. A hidden page writes a mutation first and its id second.
- **Rejected:** A new id after `request_expired`. Storage can give that answer to the second copy of an attempt that has committed. Retrying every `rate_limited`: in a browser every mutation is stored, so no page could tell its user to slow down.
- **Failed:** A capturing `pagehide` listener. Chromium still calls an older listener of the app first, so the client looks at the current event.
- **Cost:** A backlog that exceeds a limit delays the client's later mutations for as long as the limit requires. A hidden page needs two writes for a mutation.
- **Remains:** A process that ends between the write of an id and the send leaves that mutation in doubt. With a server of 7038974d, ids have the device's time.
- **Tests:** `queue-refusals.test.ts`, three scenarios of `queue-simulation.test.ts`, `TestRequestIDHasTheServersTimeOfTheFirstAttempt`.
