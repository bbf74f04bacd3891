# Moves that cannot feed themselves

## Problem

At the fleet's size all 12 servers were late alike, and asked for about 900 moves among 1,200 sockets ([fleet.md](fleet.md#the-whole-fleet)). With moves switched off, the same commit had no late update.
A first run costs about 130 µs and a steady subscription 20 µs a second, so **a move costs its target 6.5 s of that client's load.** The rule had four defects:

- It compared delays, which swing. Of two overloaded servers, one always has half the delay of the other for a moment.
- It took a late feed for a lack of storage, and then accepted busy targets. But a server that is short of CPU has a late feed too.
- It asked all clients at a delay of 1 s, before any target could show a backlog.
- It moved the clients of a server that had stalled once, and was already catching up.

## Model

`membership/cluster_test.go` runs real balancers on 12 fluid servers for two minutes. Each server stalls for 0.3 to 1 s about every 20 s. In a *process stall* its balancer stops too; in a
*feed stall* it runs, and cannot tell the stall from a failure. Cells are moves, and then seconds over 2 s late, for each client, with one seed and 2,000 clients a server.
Without moves, the second figure is 0 up to a utilization of 0.9, 0.8 at 0.97, and 104 at 1.1. The first row counts a client again for each resume that waits.

| Rule, each with those above it | Process stalls at 0.6 | At 0.9 | At 1.1 | Feed stalls at 0.8 | At 0.9 |
|---|---|---|---|---|---|
| Before | 26; 485 | 69; 3,115 | 79; 3,886 | | |
| Most others must not have been late for 10 s, and the target must have spare capacity | 1.4; 0 | 0.39; 24 | 0; 101 | | |
| A server that is catching up keeps its clients | 0; 0 | 0; 0 | 0; 102 | 0.64; 2.8 | 0.40; 28 |
| All clients are asked by 1.5 s instead of 1.25 s | 0; 0 | 0; 0 | 0; 101 | 0.45; 0 | 0.47; 3.1 |
| Lateness is remembered for ten times its duration, from 2 to 10 s (chosen) | | | | 0.64; 0.3 | 0.45; 1.3 |

The last row lets a slow server shed clients 2 s after a failover of the oracle, instead of 10 s.

| Also tried, with feed stalls at 0.9 | Result |
|---|---|
| The third row without the rule about most others | 4.1; 54. The check of the target alone is not stable |
| The third row with two thirds of the others instead of half | 0.27; 17. With three servers, one failure would then block moves |
| The fourth row with lateness remembered for 3 s | 1.1; 24 |
| Spare capacity from CPU time | Not built. The fleet's servers were late at half their CPU, and batching makes that time rise far more slowly than load |

## Limits

At a utilization of 0.97 the first stalls still cause 0.1 to 0.3 moves for each client, and in the model a server with 3% more clients never catches up: 22 to 60 s late, against 0.8.
A slow server among 4 at 0.9 keeps most of its clients, since nobody can take them.
Other seeds are worse than the table's: with 100 clients a server, one had 6.4 s with feed stalls at 0.8. The test's bounds were set from these runs.
With failbacks after 20 to 60 s instead of 10 to 70 s, the test failed with 0.23 s for feed stalls at 0.6, so that range was left alone.
