# A graceful restart closed an `EventSource` for good

- **Found by:** an independent test of the clients.
- **Symptom:** After the restart of a server with 5,000 WebSockets, Chromium received no further commit.
- **Cause:** Its reconnect reached the draining server and got 503. An `EventSource` takes any status but 200 as final.
- **Fix:** With `Accept: text/event-stream`, every retryable refusal is status 200, a `retry` delay and a final `error` event.
- **Cost:** A load balancer does not see these refusals as errors. The `EventSource` keeps the delay, 250 to 500 ms, for later reconnects.
- **Test:** `TestEventSourceGetsARetryableRefusalAsAnEvent`.
