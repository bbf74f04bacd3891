# The delay of a re-run and the silence of its server add up

- **Found by** an independent test of stale notices.
- **Symptom.** A server was paused 1.3 s after a commit, during the re-run. The old result counted as current for 2.3 to 2.4 s after the commit, in 3 of 5 trials. The bound is about 2.8 s.
- **Cause.** A server sends `stale` after 1.5 to 1.75 s, and a client accepts 1.05 s of silence. Each fits the 2 s, but not both.
- **Attempt.** With a notice after 650 ms, all 5 trials were marked within 0.84 s. But a server with 2,700 queries under repeated writes, whose every push came within 1.2 s, sent 26,379 notices in 12 s instead of none.
  Any limit that leaves the client its 1.05 s is below the time of an ordinary herd or failover, so `stale` would no longer tell a late result from a timely one. It was not kept.
- **Rejected** by argument. Withholding a socket's output while one of its updates is 0.9 s old delays its other subscriptions. A shorter silence needs several times as many heartbeats.
- **Open.** A new line could tell the client early that an update is pending, so that the client's own clock marks it. That changes the protocol and both clients: `TestKnownIssueDelaysOfAServerAndOfItsSilenceAddUp`.
- **Since fixed:** [Freshness is a lease](../freshness-lease.md), which replaced the mechanisms and tests above.
