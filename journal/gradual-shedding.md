# Servers that are slow, but not late

## Problem

Only a server whose pushes were 500 ms late [shed clients](stable-moves.md). On the fleet that missed three cases:

| Case | Measurement |
|---|---|
| A server loses half of its cores to its host | It queued mutations for 0.6 to 2 s for 30 s, beside servers with 3 idle cores. Retries on it took 35 s |
| The same, with enough left for its load | Its round trip to storage was 34 ms against 5, and its push delay 137 ms against 22. Its 8% of the clients were the whole p99 of a claim |
| A zone returns | 20 s later its servers had 24 to 29 sockets each, and an overloaded one 170 |

## Rules

docs/operations.md has them. Both move a few percent of the clients a second, and only to a server with room, so no target gets a mass resume.

| Signal of a degraded server | Verdict |
|---|---|
| Its push delay | It has none once it is empty, and would take its clients back |
| Its round trip to storage | A server in a far zone would stay empty |
| That round trip less the lowest of each connection | Chosen |

**First attempt:** twice the median plus 10 ms, for any number of servers. With 36 servers, nine shed their clients, and raised the others from 9,400 to 12,000 sockets, which saturated their tunnels. Now the factor is three, and only the worst tenth qualifies.
On 5 cores, a server with 70% of the CPU that it had used moved 1,441 of 1,700 clients, each within 18 ms at p99. It moved none before; the worst push was 0.45 and 0.49 s.

The model of stable-moves.md, with 12 servers whose backlog holds mutations, and slow ones that can carry 70% of their load. Cells are seconds over 2 s late for each client in two minutes, without and with moves:

| Utilization of the others | No slow server | One | Four |
|---|---|---|---|
| 0.6 | 0; 0 | 9.5; 0 | 38; 0.2 |
| 0.8 | 0; 0 | 9.5; 0 | 38; 8.8 |
| 0.9 | 0; 0 | 9.5; 0 | **38; 43** |
| 0.97 | **0.8; 23** | **10; 39** | **39; 70** |

As with late servers, moves do harm in a cluster without spare capacity. That table precedes the rule for idle servers, with which the survivors of a zone's loss go from 150 to about 130 clients in 9 s, before any failback.

## A starved server

A log of each plan in `slow-cpu-server` showed 4 s between the first late sample and the first large round of moves. Samples were 200 to 400 ms apart, and the delay rose in steps. Each step down counted as a recovery, and dropped the credit.
A server that has missed samples in two intervals in a row now ignores recoveries, and needs only one departure. On the fleet, timers are late by milliseconds, so stolen cores do not trigger that.

| `chaos --scale 0.02 --faults slow-cpu-server`, alternately | Before | After |
|---|---|---|
| Worst push, s | 3.8, 5.0, 2.4 | 2.3, 3.0, 1.9 |
| Slowest answer, s | 3.4, 4.9, 4.6 | 2.8, 2.3, 2.3 |
| `slow-link-server`: worst push, s | 3.2, 4.0 | 4.8, 2.2, 4.4 |

The third pair and the last row compare all changes of this entry and of stalled-clients.md. The run with 4.8 s also missed the bound after its first late period, with 2.2 s.

**The bound of 2 s is still missed.** The delay that the server measures reaches 500 ms only about a second after the fault, and its `move` lines share its CPU quota. A slow link gained nothing: its delay hovered around 500 ms for 2 s, and each dip counted as a recovery. See `TestKnownIssueServerOnASlowLinkMovesItsClientsSlowly`.

The cost, in the model with samples 250 ms apart, is the late time for each client of the slow server: 4.2 s became 0.3 s with 4 servers at 0.7, but 1.0 s became 5.0 s with 12 at 0.9, and 40 s became 87 s with 4 at 0.9, which cannot carry the load.

Behind `leastconn` with checks every 3 s, a client's dials hung at the starved server. Its `move` race now makes 1, 2, 3 and 4 dials, 380 ms apart. At scale 0.01, alternately, the worst push fell from 6.1 and 6.5 s to 3.6 and 3.0 s,
with 2.0 and 2.8 dials for each client before, and 2.8 and 2.2 after. A browser makes one handshake at a time, and gains nothing.

## A server that was cut off

It was avoided for a minute, so the next failover dialed it, was turned away, and filled the others. It is now avoided only if it is cut off twice in a minute.
After `pause-server` and `isolate-server`, a kill took 2.3 and 2.7 dials for each client before, and 2.0 and 2.1 after. The worst push did not change.

On the fleet, the servers of a zone still got no client for 13 s after it had returned: they caught up for 3 s, and then remembered their lateness for 10 s. That memory now lasts 2 s if most of their clients have left.
The resets of those clients' old sockets also counted as departures from a slow server. Neither change has run on the fleet.

**Dropped:** avoiding a late server in proportion to the clients that it has shed. The model of common load then had late pushes at a utilization of 0.6.

## A common overload

The leases now show a backlog of new work, and a late server sheds nothing while most others have one. They show it up to 2 s late, so the moves at the start of an overload remain: `TestKnownIssueStartOfAnOverloadMovesClients`.
Waiting for newer leases would delay the clients of every slow server by as long, so no fix was attempted.
