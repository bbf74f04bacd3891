# The push path

All figures are from a 32-core EPYC VM that other jobs loaded heavily (load average 10-170). CPU time per operation
repeated within about 10%; latencies of whole runs did not, and are given only where the difference is several-fold.

## Problem and roofline

A push is one socket write. `BenchmarkSocketWrite` writes 80 bytes to each of 5,000 loopback sockets in turn: 11.5-11.9 us
each, which includes the kernel's receiving side. Anything else per push has to be small beside that.

## Who writes

This section and the next describe the first design. Writes have since moved to one task per round (`rounds.md`).

A writer goroutine per connection, the usual design, adds a wake-up per push and a second stack per connection, so it was
not built. The goroutine that computed a result writes it. That needs a write that never blocks, and `tls.Conn` has none.
So the layer *below* TLS is made non-blocking: it keeps what the kernel refuses in a backlog, and only then does the
connection get a goroutine. Heartbeats, pings and batched labels share one ticker.

`go test ./internal/server/gateway -bench 'Socket|Herd'`, 30 or 40 rounds, three runs each:

| Case | Per push |
|---|---|
| Bare write, one core | 11.5-11.9 us |
| Commit to last push, 5,000 sockets, one core | 14.0-14.4 us, 0.04 allocations |
| The same through `syscall.RawConn`, as at first | 15.0-15.3 us |
| CPU on four cores, through `syscall.RawConn` | 19.8-20.8 us |
| The same with TLS | 24.4-24.9 us |

`RawConn` reaches the descriptor through three objects that are cold in the cache; storing it gained 1 us. An idle
authenticated connection holds 12 KB of heap and stack (`BenchmarkIdleConnection`, which includes the peer's `net.Conn`).

Under `readset-bench dispatch --scale 0.02` the write system call was 17% of a server's CPU, and the rest of the gateway
about 9%. The largest part of that was decoding requests with `encoding/json` (2.2%), which scans a line twice.
`go-json-experiment/json` took a mutation from 5.9-6.9 us and 15 allocations to 1.6-1.8 us and 2.

## Several updates in one write

Writing at once never batches: with ten subscribers of a hot query on each socket, there was still one write per push.
Above a threshold of subscribers, a change now only marks the slot and queues the connection. Marking is much faster than
writing, so the batches form by themselves, with no timer. Threshold 256, four cores, alternating runs:

| Subscribers per socket | Immediate: CPU per push | Last delivery | Queued: CPU per push | Last delivery |
|---|---|---|---|---|
| 10 | 17.4, 18.0, 19.2 us | 203, 211, 225 ms | 3.7, 4.0, 4.1 us | 50, 53, 54 ms |
| 1 | 18.8, 18.6, 21.2 us | 22, 21, 24 ms | 19.1, 21.4, 22.7 us | 26, 29, 31 ms |

The gain exists only where one socket has several updates from one commit, as in `readset-bench hot`, which puts 200,000
subscribers on 30,000 sockets. With one subscriber per socket the queue only costs, so such a socket is written at once.
The threshold was then raised to 4,096: the queue is first in, first out, and at 256 the popular ordinary boards waited
behind the herd.

## Repeated hot writes

At ten hot writes a second, everything fell seconds behind, bystanders included. The latest-value slots did not help: a
delta is so small that the socket buffers accept seconds of them, so no socket looked slow. The servers kept producing up
to two million pushes a second, on the machine whose clients had to apply them.

The first guess was that the queue's writers took too many processors. Halving them did not fix it. What did was to
coalesce at the source: after a fan-out to 4,096 subscribers or more, the scheduler delays that query's next refresh by
7 us per subscriber, at most 500 ms. A single write is not delayed. The cost is that a second write, or a new subscriber,
of that one query waits for the rest of the delay.

`readset-bench hot --results shared --variants single,repeated`, one run each:

| Variant | Load average | Last delivery | Bystander p99 | Late updates (P4) |
|---|---|---|---|---|
| No queue | 78-80 | 7.7 s | 5.0 s | 1,131,227 |
| Queue, 31 writers | 80-120 | 9.3 s | 7.7 s | 3,548,140 |
| Queue, 16 writers | 49-51 | not within 10 s | 4.7 s | 898,065 |
| The same, threshold 4,096 | 107-172 | 10.6 s | 10.2 s | 2,302,329 |
| The same, with pacing | 107-133 | 1.06 s | 0.35 s | 0 |

## Refusals

An overloaded run at scale 0.1 made 822,000 refusals and did not recover. A refusal cost 25-27 us of CPU in server and
client (`BenchmarkRefusal`), and every refused client returned within seconds, so retries alone could fill several cores.
The faster decoder brought that to 21-22 us, and one write for all refusals of a message to 13-14 us. `retryAfterMs` now
comes from a virtual queue that lets 20,000 requests return each second. That was still too many for mutations
(`admission-control.md`).

## Finding a dead server

With heartbeats every 5 s, the clients of a paused server took 12.5 s to leave, against a bound of 5 s. A heartbeat costs as
much as a push, so the interval is a trade-off: it is now 2 s, which is at most 17,000 writes a second for 34,000 idle
sockets, and a flag. In 30 s of the dispatch workload a server made 110,216 writes for 99,457 pushes and replies, so
heartbeats and pings are at least 10% of its writes. The Go client leaves after 3.5 s of silence, and pings when a request goes unanswered.

The first version of the ping restarted the read deadline, so a request sent late in the silence *extended* it: resume p99
was 5.05 s in `readset-bench chaos --faults pause-server`. With the earlier of the two deadlines it was 3.6, 3.8 and 4.7 s.

A server that reaches no storage node for a second asks its clients to leave (worst push delay 2.5 s, where they had
stayed for the whole partition). It does not do so when only the oracle or a region is down: every server sees that, and
all clients would reconnect at once for nothing.
