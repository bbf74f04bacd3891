# Mutations were refused after a wrong clock was corrected

- **Found by:** an independent test of the clients.
- **Symptom:** After one request id was made two days ahead, every later mutation of the process got `invalid_request`.
- **Cause:** Both UUID libraries keep the highest time that they have seen.
- **Fix:** Both clients, and the gateway for an HTTP request without an id, put the current time in the id.
- **Cost:** Request ids are not monotonic, which nothing requires.
- **Test:** mutation.test.ts, "a request id has the current time"; `TestRequestIDHasTheTimeOfACorrectedClock`.
