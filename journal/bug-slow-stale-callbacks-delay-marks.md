# Slow `Stale` callbacks delay the marks of other subscriptions (open)

- **Found by** an independent test of the Go client.
- **Symptom.** With callbacks of 2 to 100 ms for every kind of update, 10 of 18 clients showed an outdated result as current for over 2 s, and one for 6.2 s.
- **Cause.** A stale mark is a callback, and callbacks run in turn on one goroutine.
- **Attempt.** None. Running them concurrently would break the documented order, on which programs rely.
- **Test.** `TestKnownIssueSlowStaleCallbacksDelayOtherMarks`.
