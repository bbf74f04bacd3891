# Clients that share a link

## Problem

The fleet on 340,000 sockets [failed twice](fleet.md#fifth-pass) in the same way. A machine with 10,000 clients stalled for a second or two, each client took its server for silent, and their dials saturated
the link for 40 to 80 s. The link had room for twice the steady load. A [first fix](bugs/dials-congest-their-link.md) slowed only the races after a timeout, and made the recovery from a long outage slow.

A client cannot tell a stall of its link from the loss of a zone, and must pass four lost servers within 1.6 s. So the first dials have to stay. They must be cheap, and must not repeat.

## Model

`client/link_test.go` runs real Go clients on virtual time behind one tail-drop queue at half its capacity. It models TCP's handshake, ACKs, retransmissions and resets, but no congestion window, SACK or TLS.
An *idle* client gets only heartbeats, and so leaves the link 2.5 packets a second for everything else. A *busy* one gets three pushes a second, as in the fleet. Each has six subscriptions.

Cells are the seconds from the end of the stall until 99% of the results stay current, and the dials for each client. A dash means that the link was still congested after 60 s. Each is one run of 200 clients;
the order of goroutines is not fixed, and the third column varied from 7.5 to 9.8 s.

| Clients; queue; stall | Idle; 1 s; 2 s | Idle, one URL; 1 s; 1 s | Idle; 0.2 s; 2 s | Idle; 4 s; 2 s | Busy; 1 s; 2 s | Busy, one URL; 1 s; 5 s | Busy; 4 s; 5 s |
|---|---|---|---|---|---|---|---|
| Before | -; 54 | -; 101 | -; 62 | -; 26 | -; 61 | -; 132 | -; 37 |
| Now | 8.6; 6.0 | 12; 3.2 | 7.5; 6.5 | 23; 6.0 | 6.0; 5.2 | 6.1; 8.0 | 7.7; 8.0 |
| Now, without 1 | 10; 6.5 | 18; 4.5 | 18; 8.0 | 43; 7.6 | 6.2; 5.2 | 7.4; 8.0 | 7.9; 8.0 |
| Without 2 | 8.7; 6.0 | 12; 3.2 | 10; 6.7 | -; 17 | 6.0; 5.2 | 6.1; 8.0 | 15; 8.0 |
| Without 3 | 10; 6.4 | -; 17 | 9.3; 6.9 | 23; 6.0 | 6.0; 5.3 | 6.1; 8.2 | 7.7; 8.0 |
| Without 4 | 12; 6.2 | 19; 3.6 | 14; 7.2 | -; 6.0 | 12; 6.8 | 6.1; 8.0 | 7.7; 8.0 |
| Without 5 | 13; 6.0 | 13; 3.2 | 9.1; 6.6 | -; 17 | 6.0; 5.2 | 6.1; 8.0 | 7.7; 8.0 |
| Without 6 | 8.7; 6.0 | 12; 7.0 | 8.3; 6.6 | 23; 6.0 | 6.0; 5.2 | 7.1; 14 | 7.7; 8.0 |

With 2,000 clients, the first column has 8.5 s and 6.0 dials. Its "before" is of that size. The servers of that row already have change 5.

## Changes

1. A race continues the steps of the previous one, which end at one dial per 5 s. This replaces the count of timeouts and the backoff after a false alarm.
2. A hedge ends before TCP repeats its SYN often. The oldest dial stays for the whole race.
3. Timeouts follow the measured round trip up to half of `maxStalenessMs`, instead of up to 190 ms. A queue thus lengthens them for as long as it lasts.
4. After a lapse of its lease, the Go client asked for a label again at each heartbeat. It now waits for the answer.
5. The gateway sent heartbeats almost twice as often to a client that reported a delay above 1.5 s, although no rate could hold that lease.
6. Behind one URL, the Go client makes the 2, 3 and 4 dials of a step only once TCP has connected. A WebSocket does not show that, so Node.js and React Native still make them.
7. The silent socket stays open until its race ends, and wins with its first byte. It closed after 3.2 s, which forced a handshake and a resume on every client. This removes the race that outlasted its connection.
8. A timer that fires late shows a stall of the process, and the client waits as long again.

The gain of 7 was not measured by itself, and the model has no stall of a process.

**Wrong guess:** that dials were the only feedback. Without 3, 4 and 5, 8 of 18 scenarios were still congested after a minute. Counting the packets by their sender showed pings, and then 4 and 5.

| Not built | Why |
|---|---|
| One dial at a time until there is evidence that the path works | A lost zone gives no evidence either, and each of its servers would cost a timeout |
| Replacing the dial every 2 s during an outage | TCP repeats the SYNs of two overlapping dials as often, and a slow handshake then has 10 s |

## Results

| | Before | After |
|---|---|---|
| Model: the last client leaves a paused server; behind one URL; a lost zone | 1.22; 1.20; 1.26 s | The same, with the same dials |
| Model: current after 85 to 95 s in which all packets were dropped | 2.1, 4.0 s; the test stops at a failure | At most 1.1 s in ten outages, or 1.6 s if the kernel doubles each SYN timeout |
| The last of 30 TypeScript clients after such an outage, by `nft` on Linux, with mock servers | 2.4 to 6.5 s in an independent test | 0.92, 0.81, 1.00, 0.93 s |
| `chaos --scale 0.01 --hold 3s --faults pause-server`: worst push; dials for each client | 2.23, 2.49, 2.47 s; 1.03 to 1.07 | 1.92, 1.50, 2.37 s; 1.03 to 1.04 |
| The same with `--haproxy roundrobin` | 5.8, 12.0, 4.3 s; 6.5 to 9.1 | 11.8, 6.3, 2.8 s; 4.2 to 6.6 |

The `chaos` runs alternated on 3 saturated cores of a busy machine, with a generator lag of up to 1.2 s, and ten of the twelve had late updates. They show no more than that the dials did not grow.

## Costs

- A client whose dials get no answer reports its connection as lost after 11 s instead of 3.2 s. Its results are stale after 2 s, as before.
- On a path with a round trip above 190 ms, the wait for a silent server goes on growing: 2.7 s at 300 ms, instead of 2.1 s.
- A late generator or phone leaves a paused server later, by the lateness of its timer.
- A stall still costs its clients 6 to 23 s of stale results in the model, while the link sends its queue.

## Lossy links

`chaos --scale 0.01 --faults mobile-clients` **did not measurably improve**: 0.32, 0.42, 0.64 and 0.42 reconnects for each client and hour, against 0.49 and 0.49 before, on the same 3 cores. The bound is 0.5, and a run has 9 to 18 reconnects.
A log showed why. The fault slows a path after its clients have connected, and heartbeats show only the delay towards the client, so its estimate is about 110 ms of the real 220. Clients left after 1.4 to 1.8 s of silence.
Counting the growth twice should lower the rate. It was not built, since it would also double the effect of a late process on each failover, and move those clients only after their 2 s.

Three known issues cannot all be fixed by a client, which sees only silence. On a slow path it must leave a paused server within 2 s, but stay through the 2 s in which TCP repairs four losses.
It must dial four silent servers within 1.6 s to pass a zone, but only one of four that take 900 ms to answer.

## Constants

Each client lost the limit of its repeated pings, which now back off, and the TypeScript client the cap of its timeout factor. The mechanisms of change 1 and 7 had no named constants.

| Where | Named constants | Count |
|---|---|---|
| Each client | The dial timeout, the hedge delay, the count of quick steps, the round trips of a repair, two bounds of the backoff, the failback delay, the drift, the clock tolerance | 9, twice |
| TypeScript | Two for Chromium's delay of dials, and the longest step, which is an expression in Go | 3 |
| Server | Those of `membership`, and those of the gateway's moves and link | 17 |
| Protocol | The default and bounds of `maxStalenessMs` | 3 |

That is 41, and **the goal of 37 is missed**. Without the longest step, which is half of the dial timeout, it is 40. The same list had 41 when [server-leases.md](server-leases.md#constants) counted 40. It omits factors within expressions, such as the gain of the moving average.
