# Slow callbacks got ever older results as current

- **Found by:** an independent test of the promises on lateness.
- **Symptom:** With 100 updates a second and callbacks of 20 ms, results were 32 s old after a minute in Go, and up to 30 s in TypeScript, with no stale mark.
  In the same case the oldest unmarked result is now 1.2 s old in both.
- **Cause:** The updates waited in the client's own buffers, so the server was never blocked. The Go client counted only the time for which a read waited.
  The TypeScript client relied on timers, which do not fire between buffered messages.
- **Fix:** The Go client also counts the time of each line's callbacks, and pings between lines. The TypeScript client compares its bound of the delay with the clock before each update.
  While late, both apply updates without a callback for 20 ms of waiting, and then deliver the newest of each subscription.
- **Failed attempt:** The stale mark alone. The Go client still passed each old value as `Changed` before its `Stale`, and the delay grew to 12.7 s in 25 s.
- **Cost:** One more reading of the clock for each line. Late updates are 20 ms later. A process that stalls for 2 s amid updates has stale results for a round trip.
- **Tests:** `TestSlowCallbackGetsStaleAndThenOnlyTheNewestValue`; silence.test.ts, "a slow listener gets a stale state".
