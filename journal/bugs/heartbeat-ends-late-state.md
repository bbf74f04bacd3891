# A periodic heartbeat made updates behind a slow callback count as current

- **Found by:** the developer of go-recovery-batches-overlap.md, in a trace of its test.
- **Symptom:** After a reset of its connection, a Go client with `Unchanged` callbacks of 5 s got results that were up to 6.4 s old, without `Stale`. That occurred in two of two runs on real processes, and in neither of two with the fix.
- **Cause:** Until a server has repeated the id of a ping, any heartbeat counted as the answer to all pings, since early servers repeat none.
  On a new connection, a heartbeat that was buffered during the callback thus answered the ping that followed the callback.
- **Fix:** On such a connection the client also pings before the callback, so the buffer holds an answer with an id. A heartbeat without an id answers only one ping.
- **Cost:** One ping for each resumed connection.
- **Limit:** That missed other callbacks, and servers that repeat no ids. [A later fix](heartbeat-answers-first-ping.md) replaced it.
- **Test:** `TestPeriodicHeartbeatDoesNotMakeUpdatesBehindASlowCallbackCurrent`.
