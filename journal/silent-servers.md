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

The probe is closed and the client connects again, which costs a second handshake but keeps one path for connecting.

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
