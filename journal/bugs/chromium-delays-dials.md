# Chromium delays WebSockets after an outage

- **Found by:** an independent test of the TypeScript client. Release 9c81c87 has it too.
- **Symptom:** After 30 to 100 s offline, failovers took up to 5.2 s instead of 0.7 s. After an outage of 90 s, reconnects took up to 6.3 s, and 2.2 s in Node.js.
- **Cause:** The client fails about one dial a second while offline. From 16 failures for each success, Chromium delays every new WebSocket of that process by 1 to 5 s (`WebSocketPerProcessThrottler::CalculateDelay`).
- **Open:** No fix was tried. Staying below that count needs more than the promised 3 s between attempts, or an HTTP probe before each dial.
- **Test:** silence.test.ts, the expected failure "the failed dials of one minute". It counts attempts on virtual time, and runs no browser.
