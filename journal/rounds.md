# Rounds in the gateway

Figures are microseconds of the subscription servers' CPU per commit, from `perf` or `pprof` under
`readset-bench dispatch --scale 0.02 --duration 12s --preload 1 --seed 7`, with the whole cluster and the generator on 6 cores of a
shared 32-core EPYC VM. Each is one run. The same binary varied by about 15% between runs, so the storage tier's cores, which these
changes hardly touch, are given as a control.

## Problem

Sockets, pushes and mutations took about half of a server's CPU. At 1,000 commits a second, with 10 ms batches:

| Part | Per commit | In a loop |
|---|---|---|
| Encoding and writing about 16 messages | 287 | 16 x 12 to 15 |
| Executing the mutation, and writing its reply | 223 | |
| Reading its line | 89, of which 32 decoded JSON | 1.7 for the JSON |
| The Go scheduler, for all parts of the server | 114 | |

The code was not slow; it was cold. Each message woke a thread, the socket's goroutine, a request goroutine, and that goroutine again
for the answer, each time on a processor that had been idle or had run something else. The two servers made 10,600 voluntary context
switches a second.

## Design

| Step | Before | Now |
|---|---|---|
| Notice input | The runtime's poller, at once | The gateway's own epoll set, once per storage batch |
| Read | A goroutine per socket, two reads a message | One task for all ready sockets, one read a message |
| Run a mutation | A goroutine each, parked with a timer during the commit | One task for all; the commit completes on the task that receives its answer |
| Write | The goroutine that has the result | One task for all dirty sockets, 4 ms after the first |

A socket must leave the runtime's poller, or its events would still wake a thread. Duplicating the descriptor and closing the
`net.Conn` does that. TLS still runs above it, because `crypto/tls` keeps its state after a temporary error. While idle, the gateway waits
on a second epoll instance that holds the first and is armed only then. Blocking in `epoll_wait` would be simpler, and the `kqueue`
variant does so, but it keeps a processor until the runtime's monitor takes it back.

The event-loop libraries that I know (gnet, nbio, netpoll) handle each event as it comes, which is the cost to be removed. None was measured.

One task for many jobs needs an answer to a job that blocks or loops. Package `workqueue` has two: a job says so before it waits
(a cache miss, a key's queue, a token check), and a 3 ms timer replaces stuck workers and doubles busy ones. Writes at first had a
plain queue, since they never block. But the delta of a large result can take tens of milliseconds, and every other socket waited for it.

## Each change

With 10 ms batches, in this order:

| Change | Servers, cores | Storage, cores | Voluntary switches a second |
|---|---|---|---|
| Before | 1.61 | 1.85 | 10,800 |
| Own poller and a flush queue, each event handled at once | 1.71 | 1.94 | 10,700 |
| + reading and writing every 10 ms | 1.45 | 1.81 | 9,000 |
| The same, every 20 ms | 1.43 | 1.71 | 8,900 |
| + mutations on one task, with `StartCommit` | 1.19 | 1.45 | 10,100, under `perf` |

With 20 ms batches, for which the storage client holds its messages back:

| Variant | Servers | Storage | Read and run | Write | Go scheduler | Collector | Checkpoint delivery p50 |
|---|---|---|---|---|---|---|---|
| Before | 1.13 | 1.08 | 267 | within the re-runs' 466 | 91 | 36 | 29 ms |
| Everything but rounds | 1.11 | 1.04 | 207 | 270 | 78 | 24 | 29 ms |
| A round 3 ms before the batch (chosen) | 0.87 | 0.93 | 67 | 253 | 58 | 13 | 34 ms |
| A round 8 ms before it | 1.03 | 1.18 | 85 | 286 | 71 | 15 | 41 ms |
| Rounds 8 and 2 ms before it | 1.03 | 1.20 | 108 | 297 | 78 | 15 | 36 ms |

I expected the poller to gain by itself, by saving a read and a cold stack. It gained nothing: the gain is in handling ten messages
back to back. The earlier rounds were meant to give a mutation that misses the cache time to reach its batch, but the median claim
was slower with them (62 ms against 55). The p99 of these runs is the worst of 48 contests, and says little.

Smaller ones:

- Prefetching the connections of a flush, with the dirty subscriptions in a linked list, took the three functions that missed the cache
  from 17.2 to 6.5, and the prefetches cost at most 4.8.
- Workers end when their queue is empty. Growing their stacks anew cost 14, so a worker now grows its stack once, while that is empty.
  This was not measured again by itself.
- An idle connection holds 2.5 KB instead of 11.8 KB (`BenchmarkIdleConnection`, which includes the peer's `net.Conn`).

With all of it, and the other changes of the time, the gateway and mutations took 340 in all: 213 in the system calls of sockets, 47 running
mutations, 17 reading and decoding, 14 encoding deltas, 13 marking slots and 9 completing commits. In the first row above, the same parts took about 550.

## What did not help: fewer writes

I expected rounds to merge many writes. In 10 s with 13,600 pushes, 2,150 heartbeats and 1,000 replies a second:

| Flush | Writes a second |
|---|---|
| By the goroutine that has the result | 17,000 |
| At once, through a queue | 16,600 |
| 4 ms after the first output (chosen) | 15,900 |
| 5 ms, or 10 ms | 15,800 |
| Every 20 ms | 15,400 |

Only a checkpoint's reply shares a socket with one of its pushes. All other pushes go to different sockets, each of which is written a
few times a second. So about 15 writes remain, at 14 us each in the kernel, where the profile is flat: the largest entries are waking the
receiver (10%) and finding its socket (7%), both of which exist only on loopback. That is the roofline of this stage, about 210, and a
hand-built service pays it too. `io_uring` would save the system call's entry, which is under 3% of a write, so it was not tried.

## The trade-off

Rounds add about 5 ms to a delivery. They would also limit a caller that waits for each reply to one request per batch, so they start only
when at least 100 requests a second come from connections that had been silent for 100 ms.

Without rounds the design has more hand-offs than before. `BenchmarkClosedLoop`, on an in-memory store, three alternating runs:

| Callers | Before, us per mutation | Now |
|---|---|---|
| 1 | 206, 201, 188 | 260, 246, 255 |
| 64 | 27, 23, 23 | 29, 33, 29 |

A commit on real storage takes a millisecond or more, so this was accepted.
