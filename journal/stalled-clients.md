# Clients whose machine stalls

## Problem

On [340,000 sockets](fleet.md#sixth-pass), the clients of a busy machine left healthy servers, and added to that machine's lack of CPU and packets.

## Reproduction

`dispatch --scale 0.01` on 6 servers, with the clients' packets routed through a TUN device and a process that forwards 40,000 a second. The steady load is 18,000. Each cell is one run of 3,400 clients, with a queue of 1,000 packets:

| What stops | Dials | Extra packets |
|---|---|---|
| Nothing | 88 | |
| The generator, for 1.5 s | 121 | 48,000 |
| The link, for 1.5 s | 17,410 | 157,000 |
| Both, for 1.5 s; for 0.7 s | 1,493; 2,781 | 99,000; 87,000 |
| Both, half of the time for 8 s, for up to 0.6 s each | 6,767 | 211,000 |

**Wrong guess:** that a starved process is the cause. Beside four busy loops on its core, the generator made 159 dials. On the fleet, the timers of the worst generator were 7 ms late on average, and its round trip was 80 ms.
A client leaves only if packets are dropped: with a queue of 20,000, no race was won. Its old socket then waits for TCP's retransmission, while a new one passes at once.

## What keeps a link congested

The model of [shared-links.md](shared-links.md), with 300 clients that get 2.5 pushes a second. Cells are the dials for each client, and the seconds for which a result is stale.

| Load; queue; fault | 40%; 0.1 s; stalls half of the time | 108% for 15 s; 1 s | 85%; 0.1 s; a stall of 1 s | 85%; 1 s; a stall of 0.6 s | 85%; 1 s; a stall of 2 s |
|---|---|---|---|---|---|
| Before | 4.1; 5.6 | 5.5; 22 | 3.9; 7.0 | 8.6; 44 | 13; 48 |
| No race | 0; 3.4 | 0; 18 | 0; 1.3 | 0; 17 | 0; 18 |
| No ping that reports a delay | 1.8; 1.5 | 0; 0 | 2.2; 0.2 | 0; 0 | 12; 48 |
| Only a delay that lasts 2 s | 2.2; 2.7 | 1.4; 13 | 2.2; 0.4 | 8.2; 44 | 13; 48 |
| Only one above 500 ms that lasts 2 s | 1.4; 1.6 | 1.1; 11 | 2.2; 0.3 | 0; 0 | 13; 48 |
| With it, a late heartbeat lengthens the timeouts by twice its lateness | 1.4; 1.4 | 1.1; 11 | 2.2; 0.3 | 0; 0 | 13; 45 |
| The same by four times, up to 2 s | 0.7; 1.3 | 1.0; 12 | 2.2; 0.3 | 0; 0 | 6.5; 20 |

**The pings mattered more than the dials.** Each client reported a delay when it rose and again when it fell, for about four packets each time, and all did so at once.

## Changes

1. A client reports a delay once its size times its duration reaches 2 s x 1 s. A tolerance of 500 ms, as in the table, would let one lagging subscription end the lease of the others.
   The pings that improve the anchor now need all heartbeats to be slow, instead of one.
2. Each timeout of a silence waits as long again as its timer was late, and the socket is read once more before the client leaves. Only the first did so. In TypeScript the steps of a race do too.
3. A step of the Go client waits four times as long as an event takes through the runtime's poller. It had measured the wait for a processor, but a busy runtime leaves its backlog in the kernel's list of events.

The longer timeouts of the last two rows were not kept. They cost the next failover up to 2 s, for 20 s after any late heartbeat.

## Results

Changes 1 and 2, on the real link above with a queue of 4,000, alternately. No result was wrong.

| | Before | After |
|---|---|---|
| Stalls half of the time: late updates | 1,120; 888; 1,053 | 489; 580; 300 |
| Dials | 4,573; 3,316; 3,790 | 3,279; 1,793; 3,167 |
| Packets, in thousands | 433; 430; 428 | 398; 392; 390 |
| A stall of 0.7 s at 24,000 packets a second: late updates | 753; 938; 976 | 523; 352; 780 |
| Dials | 3,306; 3,742; 3,622 | 4,033; 3,210; 4,284 |

On the fleet, with changes 1 and 2, the claim's p99 was 3.4 s. Two of 34 generators had 0.1 and 0.5 idle cores of 4. The worse made 27,000 dials for 10,000 clients, against 164,000 or more in the storms of the fifth pass.

Change 3, in `chaos --scale 0.02` on 4 servers. Dials for each client include the one that the killed server refuses:

| `kill-server`: dials; worst push in seconds | Before | After |
|---|---|---|
| 5 shared cores | 2.0, 2.1; 1.2, 1.5 | 1.7, 1.7; 1.4, 1.2 |
| The generator on one core | 2.5, 2.6; 1.7, 1.3 | 1.9, 1.8; 1.5, 1.1 |
| `isolate-server` with that generator | 1.1, 1.4; 1.6, 1.6 | 1.3, 1.1; 2.0, 1.5 |

With 40% more clients on that core, a prototype had 3.2 and 3.5 s for `isolate-server`, against 2.3 and 2.2 s. Builds disturbed one of those runs, and I found no cause for the other.

All changes of this entry and of gradual-shedding.md, behind HAProxy with round robin, alternately on a busy machine. The pushes show only that machine's noise:

| Dials for each client; worst push in seconds | Before | After |
|---|---|---|
| `pause-server` | 1.6, 1.5, 2.2; 2.0, 1.9, 2.6 | 1.3, 1.1, 1.5; 2.9, 1.7, 2.1 |
| `isolate-server` | 1.4, 1.3, 1.6; 1.9, 2.2, 2.9 | 1.4, 1.1, 1.2; 2.7, 1.7, 2.7 |
| `kill-server` | 2.6, 1.8, 1.6; 2.6, 1.9, 1.8 | 1.5, 1.0, 1.2; 1.9, 1.3, 2.6 |

## What remains

- A stall that ends before a timer is due, or that of a link, still looks like a silent server, and costs about one dial for each client. See `TestKnownIssueRepeatedLossesEndAHealthyConnection`.
  A second timer would notice more stalls, but wakes each client once more a second. The timer of the lease is free, and showed no gain above the noise.
- A link at 85% does not recover from a stall of 2 s within 50 s. In the model the Go client's `advance` lines after each lapse suffice for that. See `TestKnownIssueNearlyFullLinkStaysCongestedAfterALongStall`.
  Removing them is not enough. Without `advance` lines the model was still congested after 60 s; without the pings that report a delay it recovered after 34 to 36 s; without both, after 23 s, and not within 60 s of a stall of 5 s.
  The rest is the 7 dials of each client, which it needs to pass a lost zone.
- A server that takes over 190 ms for a handshake still costs a further dial, since it cannot be told from a paused one.

## Packets for each socket

A socket of the dispatch workload gets 1.6 pushes, 0.15 replies and 0.74 heartbeats a second, and an idle one 1.25 heartbeats. Each is a write, and with its acknowledgment 2.1 packets. No two pushes share a write.

| Option | Result |
|---|---|
| Heartbeats at most 25 ms early instead of 100 (chosen) | 33,906, 33,646, 33,423 heartbeats became 32,360, 32,305, 32,518: 0.9% of the writes. Behind the tunnel, the p99 of an answer went from 89, 102, 94 to 91, 91, 91 ms |
| The ping of a client that sends nothing shares a write (chosen) | One write in 20 s, or 4% of an idle socket's, by arithmetic |
| An interval of 950 ms | Not built: about 5% of the writes, by extrapolation. One lost heartbeat would then make a client leave |
| Delayed acknowledgments | Not built. Linux delays them by 40 ms, and a socket's writes are 400 ms apart |

So the 2 s through a paused server cost 30% of the writes, and a tunnel of 60,000 packets a second carries about 8,500 sockets beside the server's traffic to storage.
