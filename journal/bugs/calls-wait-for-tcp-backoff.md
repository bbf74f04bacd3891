# After an outage of its link, a client's calls wait for TCP's backoff (open)

- **Found:** An independent test dropped all packets of TypeScript clients in Node.js for 2.9 to 13.5 s, each with a pending mutation. After outages of 6.9 to 7.3 s, 9 of 18 clients waited another 6.0 to 6.7 s,
  in 2 of 3 runs. All 9 had kept their socket. One waited 3.2 s after an outage of 3.5 s. After 8 s or more, the wait was at most 1.0 s.
- **Controls:** In the same runs, clients from before the [backoff across races](../shared-links.md) waited at most 1.8 s, and those of d8c76a2 at most 1.0 s. So this is a cost of that change.
- **Cause**, inferred from the times, without a packet capture: a silent socket now stays open for 11 s instead of 3.2. A retransmission of the server ends the silence, and cancels the race.
  The client's own direction is still backing off, with its next retransmission at about 13 s, and nothing watches the unanswered ping.
- **Open:** A silence could end only with the answer to its ping. That answer waits behind a long download, so the rule needs the model of slow links first. It was not built.
- **Test:** `TestKnownIssueCallsWaitForTheTCPBackoffAfterAnOutage`. The Go client has the same rule, and the test shows it with a mock socket.
