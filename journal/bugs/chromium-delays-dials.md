# Chromium delays WebSockets after an outage

- **Found by:** an independent test of the TypeScript client. Release 9c81c87 has it too.
- **Symptom:** After 30 to 100 s offline, failovers took up to 5.2 s instead of 0.7 s. After an outage of 90 s, reconnects took up to 6.3 s, and 2.2 s in Node.js.
- **Cause:** The client fails about one dial a second while offline. From 16 failures for each success, Chromium delays every new WebSocket of that process by 1 to 5 s (`WebSocketPerProcessThrottler::CalculateDelay`).
- **Fix:** After four failed dials a page asks with `HEAD` first, and dials only once that is answered, or once per 40 s. It also ends its backoff at the event `online`.
- **Result:** In Chromium, after 70 to 75 s without a server, a board was current again after 1.3, 2.3 and 1.3 s when connections were refused, 1.9, 1.3 and 3.3 s when packets were dropped,
  and 1.8, 1.9 and 2.4 s in its offline mode. That is the client's own backoff and steps; the event `online` was added afterwards.
- **Test:** silence.test.ts, "a dead zone of four minutes". It counts attempts on virtual time, and runs no browser.
