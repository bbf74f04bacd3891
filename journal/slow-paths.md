# Timeouts on slow paths

## Problem

A client left a server 250 ms after a heartbeat was due, if another answered. At a round trip of 120 to 320 ms with 2% loss, a lost packet and its lost
retransmission are that long a silence, and a new handshake wins the race. The client then paid for a resume on the same bad link.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts for all | Rejected. The clients of a paused server must leave within 2 s |
| A smoothed round trip of pings, as in TCP | Rejected. A server that becomes slow would lengthen the wait for itself |
| A handshake raises the estimate, and any faster ping lowers it | Chosen. The probe of the next server is a handshake, so a path that has just become slow is measured when it matters. Pings on the probe tell a slow path from a busy server |

Each millisecond above 50 allows 50 ms more, up to 6 s, which covers about four retransmissions on such a link. The server's own timeouts are 20 and 40 s, and
dropped no client here, so they stay fixed. Its measure of lateness ignores a third of its clients, and is only compared with that of other servers.

## Results

Scale 0.02, with 6,800 clients on 6 cores of a Xeon VM whose other cores were busy. "Before" is `a97cea8` with the same faults.

| | Before | After |
|---|---|---|
| `chaos --faults mobile-clients --hold 2m`, reconnects per client and hour | 1.86 | 0, 0 |
| `chaos --faults pause-server`, worst push delay, alternately | 1.51, 1.50, 1.49 s | 1.60, 1.63, 1.84 s |

The second row is the cost, probably because a probe now waits for the `hello`, and after a slow handshake for a ping.

The rate before depends on the link model. In runs of 44 s on 4 cores, it was from 1 to 82 with variants of the packet order, the direction of the jitter, the
TCP settings and the time at which the link became slow.

## A failed run

In a third run, builds took the same cores after a minute. Pushes then became seconds late on all links, probably in the process that delays the packets. 3,363 connections were
lost, resumes took up to a minute, and 53 updates were still late after the fault. Only a finished handshake raised the timeouts, so on a path where one takes
over 3 s the clients dialed again and again. A handshake now gets 9 s after three failed dials. That is tested with mock servers; the starved run was not repeated.
