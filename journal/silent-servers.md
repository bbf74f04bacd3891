# Leaving a silent server

## Problem

A paused server, or one whose machine is lost, closes no socket. Its clients waited 2.6 s (Go) to 3.5 s (TypeScript) before they moved,
and the clients of a server that was cut off from storage had a mutation outage of up to 3.2 s. The bounds are 2 s for a push and 3 s
for a mutation. The checker held these clients to neither, and dropped every push delay during which a socket was lost, however late.

## Who can notice

| Option | Verdict |
|---|---|
| A second socket to another server, which reports the first one dead | Rejected. It doubles the sockets, and open files already limit a server |
| A supervisor that kills a stalled process, so that the kernel closes its sockets | Rejected. It covers SIGSTOP, but not a lost machine or a partition, which are the usual cases |
| TCP keep-alives | Rejected. The kernel answers them for a paused process, and a browser cannot set them |
| Pings from the client | Twice the system calls of a heartbeat. Used only once a heartbeat is overdue |
| A shorter timeout on the 2 s heartbeat | Not enough: a commit can follow the last heartbeat at once, so the interval itself must be under 2 s |
| A shorter interval, with a short timeout | Every stall of a few hundred milliseconds would disconnect clients, and resuming them adds load to a cluster that is already slow |
| A shorter interval, and leaving only if another server answers first | Chosen |

Only the last was built. A client pings 100 ms after a heartbeat was due, and 150 ms later opens a socket to its next server. It leaves if
that handshake ends while the first server is still silent. When everything is slow, the ping, which started earlier and needs one round
trip, should win. The ping that the Go client sent 400 ms after each unanswered request is gone, since this rule is faster.

At first the probe was closed and the client connected again, which kept one path for connecting. The probe now becomes the connection.

An isolated server took up to 1.25 s to decide that it was, and then drained its connections over another second. It now decides in 0.6 s and
drains them all at once.

## What heartbeats cost

The old scan visited a connection once a second, so it sent a heartbeat after 1.1 to 2.1 s of silence. A timing wheel now sends it within
100 ms before it is due. Most sockets of the dispatch workload get pushes more often than that.
`readset-bench dispatch --scale 0.03 --duration 15s` on 8 cores, with 10,200 sockets and 1,500 commits a second:

| Interval | Heartbeats a second | Per commit | Server CPU per commit |
|---|---|---|---|
| 2 s, by the scan (`189d4d3`) | 1,795 | 1.2 | not comparable |
| 60 s | 0, 0 | 0 | 753, 674 us |
| 1.4 s | 3,028, 3,079 | 2.0 | 654, 696 us |
| 0.7 s | 9,287, 9,351 | 6.2 | 740, 657 us |

The CPU differences are below the noise. At 15 us a write, 1.4 s costs 12 us per commit more than before, and 0.7 s another 63. For 340,000
sockets that is 60,000 writes a second before, 102,000 now, and 311,000 at 0.7 s, beside 550,000 pushes.

## Results

`readset-bench chaos --scale 0.02 --faults pause-server` on 8 cores, alternately. Times run from the pause, but the first from each commit:

| Interval | Until the client left | Mutation outage | Until the last subscription had resumed |
|---|---|---|---|
| 1.4 s | 1.67, 1.64, 1.63 s | 1.77, 1.80, 1.72 s | 1.84, 1.83, 1.89 s |
| 0.7 s | 0.97, 1.10, 0.99 s | 1.02, 1.29, 1.13 s | 1.08, 1.40, 1.38 s |

During the three runs at 1.4 s, 43 to 59 idle TypeScript clients of the paused server were connected to another within 1.67 to 1.70 s.
In a full round of faults, `isolate-server` gave 1.01 s, 1.20 s and 1.43 s, and `pause-server` 1.80 s, 2.04 s and 2.34 s.

The checker requires that within 2 s a client has the push, or has left and so knows that it is stale; the resume then has 5 s, as after a kill.

## 1.4 s left too little margin

The probe's handshake waits behind the clients that moved first. On 4 saturated cores, clients left after 1.86 s in one run and 2.38 s in another, which
we put down to the machine. Then a 23-minute run on 8 cores (`caef66a`) gave 1.65, 1.74, 1.68 and 2.09 s, with five late updates in the last. The default
is now 1.2 s. Its cost was not measured; between the rows above it is about one more write per commit. A margin for a saturated machine costs
the writes of the 0.7 s row, and phones' batteries, so it is left to `--heartbeat-interval`.

## Where the time to resume goes

The aim was a client's next result within 2 s of the fault. It is met after a kill, and missed after a pause or an isolation.

I expected backoff or refusals. At scale 0.03 on 8 cores there were no refusals, the first backoff is under 50 ms, and idle CPU fell from 4 cores to 0.5 for the
whole resume. A profile of one pause, less the steady load, gave 4.4 core-seconds for 20,472 subscriptions, or 210 us each:

| Part | Per subscription |
|---|---|
| First runs on the servers, with their storage reads and registration | 98 us |
| Handshakes, tokens and subscribe lines | 32 us |
| Writes and the rest of the servers | 31 us |
| The generator, of which 17 us are the checker's digests | 38 us |
| Storage, net; its reads alone took 28 us | 14 us |

So **resume time = detection + subscriptions x 210 us / spare cores**. Detection is 0 after a kill, about 0.9 s after an isolation, and up to 1.45 s after a pause, where it is
spread over 1.2 s and so overlaps the work. With 4 spare cores, 20,000 subscriptions take 1.05 s. To meet 2 s, a cluster needs a spare core for each 9,500 subscriptions
of the failed server after a kill, 5,200 after an isolation, and at worst 2,600 after a pause. At scale 0.07, 1.3 spare cores need 7.6 s for 47,000 and 11 s for 70,000.

`chaos --faults kill-server,pause-server,isolate-server --scale 0.03 --preload 4 --warmup 4s`, alternately, at load averages near 200 on 32 cores. "After" has the kept probe and the
queue of `admission-control.md`. The last column is one run on a quieter machine, with unrelated changes:

| Resume p99 | Subscriptions | Predicted | Before (`6f0807c`) | After | Later |
|---|---|---|---|---|---|
| `kill-server` | 20,000 | 1.05 s | 1.68, 2.16, 1.67 s | 1.67, 1.61, 1.90 s | 1.10 s |
| `pause-server` | 30,000 | at most 3.0 s | 3.31, 3.92, 4.13 s | 3.59, 3.87, 3.59 s | 2.56 s |
| `isolate-server` | 50,000 | 3.5 s | 4.39, 6.26, 6.98 s | 6.09, 7.08, 5.64 s | 4.69 s |
| Late updates | | | 0, 19, 348 | 15, 338, 8 | 0 |

These pairs show no gain above the noise. An earlier, quieter pair gave 3.54 s before and 2.46 s after for the pause, and 1.21 and 1.48 s for the kill.

| Also considered | Result |
|---|---|
| Drain at the moment of isolation, on several writers instead of one | Kept. With 2 servers, clients left within 1.78, 1.47, 1.51 s against 1.50, 2.00, 1.77 s. Resume p99 was 4.8, 3.6, 4.0 s against 3.4, 4.7, 3.8 s. Both builds sent false stale notices, from a bug that is since fixed |
| Decide on isolation after 200 ms instead of 500 | Not built. It gains 0.3 s, and turns each network gap of 0.6 s into a move that costs over 1 s |
| A shorter heartbeat interval | Not built. Each further write per commit is about 2% of the servers' CPU |

## Returning to a restarted server

The 30-minute chaos run at `b6ec3a1` had no violation, but missed two bounds. After one `isolate-server`, resume p99 was 5.54 s. A rolling restart and a kill had come before it, and since no
client ever returned, that server should have held most subscriptions. Ten seconds after one `overload`, the p99 delivery was 104 ms against 100; its cause is not known.

| Option | Result |
|---|---|
| Servers drain connections at a maximum age | Not built. It works behind a load balancer, but costs reconnects for good, and takes as long as that age |
| Servers compare their counts, and the fullest drains some | Not built. Servers do not know each other, and cannot choose where a client goes |
| A client that has moved probes its first server every 10 to 70 s, and returns | Chosen. It restores the initial random spread, and costs nothing otherwise |

A return interrupts a working connection, and may join the queue of another server's failure. The checker times returns apart from resumes, with the same bound.

A review then found that a return held back a Go client's new requests until its slowest one had an answer, and that both clients gave up a working connection before they
had a token for the next. That wait is now at most 250 ms, and a token is fetched first. Returns between two faults are not checked against a bound.
