# After a server's clock was corrected, every mutation of its clients failed

- **Found:** An independent test of the core. A server's clock was 48 hours off when a client connected, and was corrected 2 s later. For the remaining 30 s all of about 2,900 calls got `request_expired` or `invalid_request`.
- **Cause:** A regression of [dating ids by the server's time](client-deletes-unrun-mutations.md). Both clients extrapolated the time of `hello` for the life of the socket, while the server checks ids against its current clock.
- **Fix:** The server compares its time of day with its monotonic clock at each liveness check. After a step of over 2 s it sends each connection a `clock` line with the time, within 2 s.
- **Rejected:** A drain after a step, which needs no new line but reconnects every client. The database's time in `hello`: `confirm-clock` steps that too, and it stands still in an outage. The size of the step in place of the
  time: a client on the same suspended machine would count it twice.
- **Cost:** One line for each connection and step.
- **Remains:** While a server's clock is behind, the ids of its clients can be retried for that much less time.
- **Tests:** `TestClientLearnsOfEachStepOfTheServersClock`, `TestRequestIDFollowsAStepOfTheServersClock`, `queue-refusals.test.ts`.
