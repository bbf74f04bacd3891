# A closed subscription subscribed again

- **Found by:** an independent test of the clients.
- **Symptom:** A subscription stayed on the server after `close()`.
- **Cause:** Each refusal replaced the retry timer without clearing it, and a stream had no closed state.
- **Fix:** A stream has one timer, and sends nothing once it is closed.
- **Cost:** None.
- **Test:** subscription.test.ts, "no retry of a refused subscription outlives it".
