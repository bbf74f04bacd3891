# After an outage of its link, a client's calls waited for TCP's backoff

- **Found:** An independent test dropped all packets of TypeScript clients in Node.js for 2.9 to 13.5 s, each with a pending mutation. After outages of 6.9 to 7.3 s, 9 of 18 clients waited another 6.0 to 6.7 s,
  in 2 of 3 runs. All 9 had kept their socket. One waited 3.2 s after an outage of 3.5 s. After 8 s or more, the wait was at most 1.0 s.
- **Controls:** In the same runs, clients from before the [backoff across races](../shared-links.md) waited at most 1.8 s, and those of d8c76a2 at most 1.0 s. So this is a cost of that change.
- **Cause**, inferred from the times, without a packet capture: a silent socket now stays open for 11 s instead of 3.2. A retransmission of the server ends the silence, and cancels the race.
  The client's own direction is still backing off, with its next retransmission at about 13 s, and nothing watches the unanswered ping.
  The model of TCP in `client/link_model_test.go` shows the same: outages of 6.55 to 7.3 s were followed by waits of 6.0 to 6.7 s, and all others of up to 16 s by at most 1.0 s.
- **Fix:** After a silence of over `maxStalenessMs`, the client expects the answer to its ping. It races for a new socket at a renewal that the server sent a ping's timeout after the silence had ended, if that answer has not preceded it.
  The rule compares the server's time of sending, so an answer that waits behind a download starts no race. Ending a silence only with that answer would have restarted such downloads.
- **First attempt:** That rule alone also fired after a pause of all servers, which send heartbeats before they have read all pings. In `chaos --scale 0.01 --faults pause-all` on one saturated core, the dials rose from 15,100 to 18,100
  in two alternating pairs of runs. The client now also needs a renewal that was sent during the silence. Two runs then had 15,200 and 17,200 dials, and 1,900 and 4,700 late updates,
  against 2,600 and 5,500 without any rule, and 11,400 and 20,500 with the first.
- **Result:** The test that found it had 0 of 36 late mutations, and a worst wait of 1.2 s.
- **Cost:** In the model of shared links, the dials for each client rose from 6.4 to 6.8 with a queue of 0.2 s, and by at most 0.2 in the six other scenarios. A large upload that was in progress during the outage may start again.
- **Tests:** `TestCallsDoNotWaitForTheTCPBackoffAfterAnOutage`, `TestClientLeavesASocketThatDeliversNothingAfterAnOutage`, and two in `silence.test.ts`. The mock servers now answer a ping as the gateway does, with a heartbeat and a separate renewal.
