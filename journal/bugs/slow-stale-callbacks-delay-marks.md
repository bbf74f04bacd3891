# Slow `Stale` callbacks delay the marks of other subscriptions

- **Found by** an independent test of the Go client.
- **Symptom.** With callbacks of 2 to 100 ms for every kind of update, 10 of 18 clients showed an outdated result as current for over 2 s, and one for 6.2 s.
- **Cause.** A stale mark is a callback, and callbacks run in turn on one goroutine.
- **Attempts.** None was kept. The test has 40 callbacks of 100 ms, of which 11 have started 2.1 s after the last line.

  | Change | Started | Why it fails |
  |---|---|---|
  | Run the fastest callbacks first | 11 | Their times are unknown before the first mark, and no order helps equal ones |
  | Mark as soon as a heartbeat is due | 14 | It gains 250 ms, and any jitter would mark healthy results |
  | One goroutine for each mark | 40 | Callbacks are promised to run in order on one goroutine, so programs share state between them without locks |

- **Why no fix exists.** A program learns that a result is stale only from that subscription's callback, which the client can neither interrupt nor overlap with another.
  With n current results and callbacks of duration d, the last mark starts at least (n − 1) × d after the first. Let the link fail at time t, and a commit change all results just afterwards.
  The last mark is due at t + 2 s, so the first must start by t + 2 s − (n − 1) × d. In the test that is 1.9 s before the fault, when the client has seen nothing but a healthy connection.
  It would have to keep all but 1 + 2 s / d results stale at all times. The bound can be met only with a new interface, such as a method that reports staleness to any goroutine, or one callback for all subscriptions.
- **Test.** `TestKnownIssueSlowStaleCallbacksDelayOtherMarks`.
- **Since fixed:** [Freshness is a lease](../freshness-lease.md), which replaced the mechanisms and tests above.
