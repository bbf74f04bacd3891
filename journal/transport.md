# The transport between nodes

## Problem

A commit is about ten small messages between processes, and the CPU budget for a commit with all its pushes is about
1 ms. On the development VM a goroutine wake-up or a socket write costs 5-15 us, so what a transport adds per message
matters more than its bandwidth. The protocol also has to run in the simulation, whose network loses and reorders, so it
can use no guarantee of a stream anyway. The starting design named gRPC with batched bidirectional streams.

## Options

A throw-away program echoed 200-byte messages between two processes on loopback (`GOMAXPROCS=4` each), with 1, 8 or 64
blocking callers on one connection. The four variants ran alternately, three times for one second. The 32-core machine
was shared, with a load average of 75-110, so only the differences mean something.

- **gRPC:** v1.85.0, one bidirectional stream, the vtprotobuf codec, fixed 16 MiB windows. A queue and a sender goroutine
  on each side keep `Send` from blocking, and merge queued messages into one envelope.
- **Writer goroutine:** length-prefixed frames on TCP. `Send` appends to a buffer that a goroutine writes.
- **Inline write:** the same, but a sender that finds the connection idle writes to the socket itself, without blocking.
- **TLS:** the writer goroutine over mutual TLS 1.3. A TLS write cannot be left incomplete, so it is never inline.

CPU of both processes per round trip, then the median round trip, in microseconds (lowest and highest of three runs):

| | 1 caller | 8 callers | 64 callers |
|---|---|---|---|
| gRPC | 377-442, 220-273 | 80-86, 339-367 | 24-25, 641-668 |
| Writer goroutine | 279-308, 170-196 | 58-65, 230-259 | 20-21, 399-519 |
| Inline write | 232-247, 144-157 | 64-67, 213-222 | 31-34, 722-840 |
| TLS | 304-371, 177-236 | 70-76, 288-312 | 22-23, 565-606 |

Each change by itself, by the medians:

- Dropping gRPC saves 29%, 21% and 14% of the CPU at 1, 8 and 64 callers.
- The inline write saves a further 23% with one caller, nothing with 8, and **costs 50% more with 64**. The guess that it
  would never lose was wrong: an echo that answers each frame at once makes one system call per frame, where a writer
  goroutine that is late collects several.
- TLS costs 20%, 11% and 10% more than the writer goroutine, and 55% more than the inline write with one caller.

## Choice

Plain frames with the inline write. The 64-caller case is 70,000 envelopes a second on one connection. The fleet has
50,000 commits a second over 720 server-to-node connections, about 70 on each, and a node already puts all its messages
for a peer in one envelope. Real connections are at the left of the table.

An end-to-end comparison (`readset-bench dispatch --scale 0.02`, three alternating runs each) decided nothing. Inline
writes used 3.2-4.9 cores, the writer goroutine 3.3-6.2 and TLS 3.8-5.8, with no violation in any run. The figure followed
the machine's load average, which moved between 50 and 150: starved processes batch more. It needs a quiet machine.

## Broken links

The first plan was a flag in each envelope, "I have not heard from you". It needs both ends to agree that the link is in
use, and to send heartbeats. An echo of the recipient's last sequence number does the same with one rule: a link works,
in both directions, while the echo keeps rising. Ordinary traffic then needs no pings, and a link with a constant backlog
is not declared dead.

- The search for a relay starts at 200 ms of silence and the link is given up at 300 ms, so the relay is ready before the
  400 ms after which followers campaign.
- Two random relays are tried per tick. Trying all would make a dead node cost nodes x servers messages.
- Resetting a silent connection would cut off a 32 MiB transaction on a slow link forever, because pings queue behind it.
  A reset therefore spares a connection that has read bytes, or written a full 256 KiB, in the last 800 ms.

## Slow links

A link that delivers 16 KB/s keeps confirming envelopes, so it gets no relay, and its commits wait in its queue. Cut altogether, it costs less (`storage/slow_link_test.go`).

At first not built: a relay once the link's round trip exceeds a second while a relayed ping is quick. A connection that is full of an import looks the same. Each change of the path puts its transactions
in doubt, and the drained link would look healthy again at once, so it needs a hold-down time and a way to tell the two apart. The server's clients moved instead. It has since been [built](bugs/slow-link-gets-no-relay.md).

## Failover

Three storage processes, four writers that each commit to two regions in a loop, and one feed follower. Each row is six
faults on nodes that led regions, on the shared machine at a load average of 85-125.

| Fault | Longest gap between one writer's commits | Longest stall of the lowest frontier |
|---|---|---|
| SIGKILL | 408-445 ms | 307-430 ms |
| SIGSTOP | 421-499 ms | 213-581 ms |
| SIGTERM | 33-114 ms | 15-139 ms |

Nearly all of it is the 400 ms election timeout. The client adds little because it waits for no timeout of its own: a
request is in doubt as soon as its path fails or another term is announced, and blocked calls wake on each announcement.

The one timeout that remains, 500 ms for a prepare with no sign of failure, was fixed at first. Reading the code again
showed that a leader slower than that would make every outcome unknown, and get each transaction twice when it can least
afford it. It now doubles per node on expiry, and shrinks with fast answers.

## The pacer's bound

On loopback, about half of storage's time in socket writes was in writes that the pacer had delayed. Its round trips include the peers' wait for a processor, so it took
busy cores for a congested network, and added up to 10 ms to each hop of a commit.

Its interval is now at most four base round trips. Below a base of 250 µs, that is less than the shortest interval, so nothing is paced. `dispatch --scale 0.05 --server-cpus 0-3`
on a machine that ran nothing else, in alternating runs of 8 s, during which the host became faster:

| Claim p50 / p99, ms | First pair | Second | Third |
|---|---|---|---|
| Before | 76 / 202 | 45 / 230 | 29 / 83 |
| Bounded | 39 / 94 | 35 / 113 | 22 / 61 |

Storage used 1.55 to 1.61 cores before, and 1.59 to 1.63 after. Removing the pacer would lose [its gain on separate machines](commit-path.md). At their 2 ms, the interval
can still reach 8 ms, which a unit test checks; no run on separate machines has repeated that gain.

## The base round trip

The base was the minimum since the connection opened, and rose by 0.1 ms a second. `dispatch --round-trip 2ms` adds its delay after the nodes have connected, so for 20 s the pacer took
that delay for a queue, and spaced writes by up to 2 ms. A change of route does the same to a real link. The stage histograms showed it: a timestamp took 4.5 ms over round trips of 2.6 ms.

The base is now the minimum of the last two windows, each of at least 1 s and 128 samples. At scale 0.01 on 4 cores of a busy machine, claim p50 was 26.6, 27.3 and 28.4 ms before, and 19.8 and 22.8 after.
So a part of the 26 to 34 ms in [claim-round-trips.md](claim-round-trips.md) was this. A queue that never empties for two windows now counts as the route; no run on separate machines has checked that.

## The pacer is removed

At the fleet's size a link between a server and a store carries about 100 frames a second. An interval of 5 ms then saves few packets, and delays every hop. The hosts differ more between runs than the pacer
can gain or cost, so a throw-away build switched it on all nodes every 2 s within one run. A row is the median of its seconds for claims, and the mean for the rest.

| Load | Pacer | Claim p50 / p99, ms | Commit, ms | Commit to push, ms | A server's packets a second | Cores of a server; of a store |
|---|---|---|---|---|---|---|
| The fleet's, 24 s each | On | 43.1 / 248 | 24.9 | 29.7 | 50,000 | 2.31; 0.59 |
| | Off | 38.3 / 208 | 22.6 | 26.4 | 53,100 | 2.25; 0.55 |
| Twice that, 7 and 8 s | On | 81.9 / 483 | 31.0 | 108 | 65,100 | 3.55; 0.70 |
| | Off | 84.0 / 657 | 29.8 | 103 | 73,300 | 3.58; 0.67 |

So it costs 5 ms at the fleet's load. At twice that it saves 11% of the packets, and 2 ms of the network's own round trip, but the means do not improve; the two p99 are too few seconds to tell apart.
Its timers also cost more CPU than the writes that they saved. 135b38f5 is a commit with the pacer. The clocks in the frames stay, for `readset_round_trip_seconds`.

Two whole runs without it had been misleading: their claims took 109 and 89 ms against 95, because the oracle of the first was on a slow machine.
