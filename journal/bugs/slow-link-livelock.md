# A large result on a slow link never arrived

- **Found by:** an independent test of the clients.
- **Symptom:** At 100 kB/s and a round trip of 80 ms, the TypeScript client reconnected every 3 s and never got a result of 1 MB.
- **Cause:** A browser shows nothing of an incomplete message, so a download looks like silence. The timeout doubled only for
  connections without a heartbeat, and the answer to a slow-path ping counted as one. A result that started later never made it
  double.
- **Fix:** The client asks for messages in parts of 8 KiB, and each part counts as progress. The result arrives after 10.3 s, with
  no reconnect. The doubling remains for slower links and older servers, and ignores the answers to pings.
- **Rejected:** Repairing only the doubling: each attempt discards its download, and a later large result still ends the
  connection.
- **Cost:** One write for each part of a message above 8 KiB, for TypeScript clients. It was not measured.
- **Test:** `TestLargeMessageArrivesInPartsOnRequest`; silence.test.ts, "each part of a message restarts the silence timeout".
