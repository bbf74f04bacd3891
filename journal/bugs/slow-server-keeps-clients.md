# A slow server kept its event streams, and shed its other clients too late

**Found by** a review of the exceptions to the 2 s bound.

**Cause.** Only WebSockets were asked to move. And a trace of `slow-cpu-server` showed a delay of 0.3 to 0.6 s while pushes took over 2 s: the server took the higher of the waits
for its feed and for a worker, although a push has both. It also missed two of three samples, and shed a share for each one that it took.

**Fix.** The two waits add up, and the share follows the time since the last sample. The server ends the same share of its event streams, with `retry: 250`.

**Result.** `chaos --scale 0.01 --faults slow-cpu-server` on 4 cores of a shared machine had a worst push of 3.39 and 2.32 s before, and 1.76, 2.74, 2.00 and 2.22 s after.

**Cost.** Without a load balancer, an ended stream returns to the same server. A client that does not reconnect, such as `curl`, ends.

**Open.** The bound is still missed, since the moves themselves wait for the slow CPU or link: `slow-link-server` at 4 Mbit/s took 2.80 s. A late frontier moves nobody for 3 s, because single locks
otherwise did (fleet.md): `TestKnownIssueSlowServerKeepsClientsBeyondThePushDeadline`. A server without WebSocket clients has no evidence that another is better:
`TestKnownIssueEventStreamStaysOnASlowServerWithoutWebSockets`.

**Tests.** `TestLateServerEndsItsEventStreamsOnceAnotherIsBetter`, `TestMissedSamplesDoNotLowerTheShedRate`, `TestShedRateGrowsWithDelayAndEvidence`.

**Later.** [Server leases](../server-leases.md) fixed the event streams (`TestLateServerWithoutWebSocketsEndsItsEventStreams`). The late moves [stay open](../gradual-shedding.md#a-starved-server), as `TestKnownIssueServerOnASlowLinkMovesItsClientsSlowly`.
