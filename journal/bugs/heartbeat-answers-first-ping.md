# A periodic heartbeat answered a Go client's first ping

- **Found by:** a reproduction of the limit that [an earlier fix](heartbeat-ends-late-state.md) had left for servers of a97cea8. It applied to current servers too.
- **Symptom:** The first callback of a new connection took 6 s. Three values that were about 4.5 s old then followed without `Stale`.
  That occurred in two of two runs against `readset dev`, and also against a97cea8. It did not occur if the writes preceded the first heartbeat.
- **Cause:** Until a server had repeated the id of a ping, a heartbeat without an id counted as an answer, because a97cea8 repeats none. The earlier fix covered only `Unchanged` callbacks of stale results.
- **Fix:** Only a heartbeat with an id answers a ping, as in the TypeScript client. That also removes the earlier fix's extra ping.
  No old value counted as current in two runs each against this version, 9c81c87 and a97cea8.
- **Cost:** A server of a97cea8 answers no ping in that sense. Values still arrive from it, but once a ping is overdue, `Stale` follows each. Upgrade such servers before the Go client.
- **Test:** `TestPeriodicHeartbeatDoesNotAnswerTheFirstPing`.
