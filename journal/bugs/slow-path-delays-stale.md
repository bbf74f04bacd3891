# On a slow path, old results stayed unmarked for up to 6 s longer

- **Found by:** a review of the documented exceptions to the 2 s bound.
- **Symptom:** With a round trip above 50 ms, or a doubled timeout, the results of a silent server counted as current until the
  client left it.
- **Cause:** Results became stale only at a disconnect, which must wait for TCP on a slow path.
- **Fix:** Both clients mark results stale 1.45 s after the last complete message, and keep the connection. TypeScript ends the
  mark when a ping is answered in time. Go asks for new labels when a line arrives.
- **Cost:** A lost packet or a long download shows as a short stale period, and in Go costs an `advance` for each subscription.
  The result itself still needs the move to another server.
- **Test:** `TestResultsOnASlowPathAreStaleBeforeTheClientLeaves`; silence.test.ts, "results are stale from a silence until a ping
  is answered in time".
