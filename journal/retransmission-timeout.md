# A dropped packet between nodes

## Problem

Most writes between nodes are one packet. TCP finds its loss only by a later packet or by its retransmission timeout, which Linux keeps at 200 ms or more. On separate machines about one
second in four had a push that late ([fleet.md](fleet.md)).

## Options

| Option | Verdict |
|---|---|
| The machine's `net.ipv4.tcp_rto_min_us` | Earlier runs set it. It is no default, and also applies to phones, whose acknowledgments are slow |
| A ping soon after each unanswered write | More packets, on the networks that drop them for that reason |
| **`TCP_RTO_MIN_US` of 20 ms on each connection between nodes** (chosen) | One call, but it needs Linux 6.15. The kernel still adds the round trip and its variance, and shortens its delayed acknowledgments to match |

Only the last was measured: `dispatch --scale 0.01 --sockets 40` with 1% of the packets between nodes dropped in each direction, both builds side by side on a busy machine, three runs.

| | Checkpoint answer p99, ms | Slowest, ms | Retransmissions | Segments |
|---|---|---|---|---|
| 200 ms | 103, 71, 116 | 212, 215, 214 | 1,403, 1,455, 1,383 | 286,000, 286,000, 272,000 |
| 20 ms | 13, 11, 15 | 30, 29, 33 | 1,446, 1,409, 1,472 | 287,000, 276,000, 290,000 |

A machine that its host pauses for over 20 ms now causes needless retransmissions. That cost was not measured.
