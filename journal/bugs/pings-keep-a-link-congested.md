# Stalled clients kept their link congested, and left healthy servers

- **Found by:** the [fleet on 340,000 sockets](../fleet.md#sixth-pass), whose claim p99 was 6.6 s without a fault.
- **Cause:** Every client reported each passing delay with a ping. Timers also ran before unread bytes were handled, so a busy client dialed further servers, or left one that had answered.
- **Fix:** Only a lasting delay is reported, and a timeout counts only after another read. [stalled-clients.md](../stalled-clients.md) has the failed attempts and the figures.
- **Cost:** A path that becomes 500 ms slower is reported after 4 s instead of at once, and its results may be stale more often until then.
- **Tests:** `TestShortStallOfANearlyFullLinkCostsNoDial`, `TestClientDoesNotLeaveAServerWhoseBytesLieUnread`, the vectors of the lease, and two cases of silence.test.ts.
