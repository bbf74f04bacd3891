# Dials keep their own link congested

- **Found by:** the [fleet on 340,000 sockets](../fleet.md#fifth-pass). 13,600 clients shared each generator machine's link, as those of an office or a carrier would.
- **Symptom:** Five links saturated, and had not recovered three minutes after the traffic stopped. One machine made 8,000 dials and retransmitted 44,000 SYNs a second.
- **Cause:** A race makes eight dials in its 10 s, and the backoff between races ends at 3 s. So clients that reach nobody never sent less, and their answers waited in the link's queue beyond the timeout.
- **First attempt:** Each race in a row that timed out made the steps of the next four times longer. In the next run, three links still saturated, and took 40 to 80 s to recover. And in an independent test, the last of 30 clients was current
  2.4 to 6.5 s after an outage of 90 s (four runs), against 0.5 to 2.1 s at 736d1cde (three).
- **Fix:** A backoff across races, cheaper hedges, and three further sources of feedback removed. [shared-links.md](../shared-links.md) has the model, each change's gain and the costs.
- **Tests:** `TestStallOfASharedLinkCausesNoStorm`, `TestClientsAreCurrentSoonAfterALongLossOfAllPackets`, `TestStallOfTheClientsProcessIsNoSilence`. silence.test.ts counts the TypeScript client's dials, and models no link.
