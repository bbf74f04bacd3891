# The collector and the tail latency of a server

## Problem

Capacity is the load at which the claim p99 reaches 100 ms. The cluster committed all that was offered at scale 0.16, but its p99 passed 100 ms at 0.13, and nobody knew why.

## Finding the cause

`dispatch --scale 0.05` on 4 cores of a shared AMD EPYC machine, which is about the load per core of the capacity. The settings changed every 5 s within one run. To make periods comparable,
each server collected once in each period, about twice as often as it would by itself, and the hub was written every 2.5 s. A row has four periods.

| Setting | Claim p50 / p90 / p99, ms | p99 of each period |
|---|---|---|
| Unchanged | 15 / 41 / 126 | 48, 60, 122, 180 |
| No writes to the hub | 17 / 61 / 230 | 78, 79, 111, 258 |
| **No collection in servers** | 17 / 30 / 52 | 35, 46, 52, 62 |
| Neither | 16 / 29 / 41 | 35, 38, 40, 48 |
| Neither, with 2 processors for a server and 1 for storage | 18 / 32 / 47 | 42, 45, 47, 52 |
| Collections, with 2 processors for each process | 21 / 76 / 352 | 59, 71, 145, 387 |
| Collections, with a kernel time slice of 300 µs for storage | 17 / 43 / 189 | 44, 82, 84, 246 |
| Collections on 3 processors, and herds on one | 16 / 39 / 96 | 46, 65, 73, 150 |

So the tail is the servers' collections. One takes about 450 ms to mark 50,000 subscriptions, and 130 ms to sweep. That is only 5% of a server's CPU, which is why profiles had dismissed it, but it comes at once:

- The runtime marks on every processor without work, whether or not a core is idle. A server thus ran eight threads on cores that five other processes needed.
- A processor that marks takes no goroutine from another. In execution traces, runnable goroutines waited 10 to 25 ms.

This also explains the tail of [adaptive processors](processor-count.md), which collected on two. On 32 cores the hub matters more: claims that overlapped its fan-out had a p99 of 61 to 78 ms, against 15 to 18.

## Changes

| Change | By itself |
|---|---|
| A collection keeps the cores that the process used, plus a third of those or half of the idle cores, and at least four. Busy workers yield meanwhile | The last row above, with the next change. Not measured alone |
| The socket writes of a herd start on one processor, and take one more every 40 ms | Likewise |
| The points of a cache shard are copied into one allocation | Marking 60,000 subscriptions: 296 to 240 ms; sweeping: 38 to 31 ms; peak memory 5% higher. One pair of runs, six collections each |
| A subscription contains its call and binding, a value its first delta, and a query its last key; an identity has one string | With the previous change: 1.51 to 0.79 million live objects, and 356 to 294 ms in another pair |
| Patches read spans without an iterator, and the liveness wheel keeps its slices | Those were 12% of the garbage. Not measured afterwards |
| The functions of mutations take turns until one has waited 500 ms | A claim no longer waits behind the checkpoints that queued during a collection. Shown by a test, and not measured alone |
| An admission window shrinks by at most a sixteenth in 25 ms | A pause of 100 ms had reset it to 128. Likewise |
| A collection starts early by what will be allocated during it | With the changes above, peak memory at scale 0.06 fell from 18.8 to 17.5 KiB a subscription, in one run each |
| The headroom is 60% of the live heap and at least 320 MiB, instead of 75% and 384 | Servers had taken 18.6 KiB at scale 0.1. It costs a fifth more collections |
| Heartbeats have a class of their own | While 48,000 clients connected to starved servers, 0.7% of their jobs had waited over 400 ms, and then none. The false reconnects stayed at 11,000 |

[final-figures.md](final-figures.md#the-steady-workload) has the result of all together. Overload still keeps its goodput: at scale 0.04 on 4 cores, one run committed 3,990 of 4,000 offered mutations a second, and 7,078 of 10,000, with a push delay p99 of 120 and 494 ms.

## Not kept

| Option | Result |
|---|---|
| Profile-guided optimization, from a profile of Go and TypeScript | No gain. Servers took 0.83, 0.77 and 1.40 cores with it, and 0.81, 0.76 and 1.34 without, in simultaneous pairs. A build takes 5 more minutes of CPU. The servers wait for memory and the kernel, which inlining does not change |
| Kernel time slices of 300 to 700 µs, `SCHED_BATCH`, or a lower priority for servers | No gain beyond the noise; the last two together raised storage's CPU |
| Stop admitting mutations at an update delay of 5 ms instead of 25; start a second worker after 2 ms instead of 200 µs | No gain beyond the noise |
| Mark only on idle cores | The runtime offers that only to the collection that it starts every two minutes |

## Wrong guesses, and what is left

I expected half the objects to halve the marking. It fell by a fifth to a third, since the time follows the pointers, an estimated 70 for each subscription, and most of those remain.

Five of eight experiments with alternating settings gave little or nothing. Other programs or the host stalled the machine, and in four of them the cluster did not recover within the run, probably because all clients dialed again.
With the heartbeat class and later changes to the clients, one run at scale 0.05 was back to normal 5 s after a pause of 1.5 s of both servers.

A server's 700 µs for each commit, from `perf` at scale 0.06 on 4 cores:

| Part | µs |
|---|---|
| Writes to clients, in the kernel: 12 pushes, 5 heartbeats and a reply | 255 |
| Patches, runs and delivery | 130 |
| Reading and running the mutation | 80 |
| Feed, matching, and messages to and from storage | 85 |
| Collector and Go scheduler | 65 |
| Framing, leases, liveness, polling and the rest | 85 |

No part but the first has a peak, and over half of that is the receiving side of loopback. The target of 500 µs would need every other part halved.

Two leads remain. With 3 processors for each server and 2 for storage, servers took 788 µs against 856 to 885, in one period at scale 0.12, so a limit that is lifted for collections may yet pay. And a third of the garbage is
the texts of patched results, which a server could build only when a client needs the whole value.

## On a machine of its own

The limit above was tuned on shared cores. In [the fleet](where-the-time-goes.md) a server has 8 cores to itself, uses 2.6, and marks 1.5 GB every 6 s. Its samples showed stalls of 250 to 750 ms, and the runtime's log put
nearly all of them inside a collection, which had 4 or 5 processors. I had suspected admission control, since the mutations waited there; it only held them back while the updates were late.

The formula took CPU time for the need of processors. But a thread keeps its processor while the host steals its core, and while it waits in the kernel's run queue, and those were another 2 to 3 cores. The stolen time was also missing from the idle cores.

One run of 40 s, with a fixed number of processors on two thirds of the servers. A slow mutation waited over 51 ms in the queue; servers are in the order of the cores that their hosts took.

| Processors in a collection | Cores stolen | Marking, ms | Mean queue in collections, ms | Slow mutations in collections, % of all | Outside them |
|---|---|---|---|---|---|
| 4 to 6, as before | 0.1, 1.7, 2.3, 2.5 | 190 to 850 | 8, 105, 260, 48 | 0.8, 6.8, 13.2, 3.8 | 0, 0, 0.2, 0.5 |
| 6 | 1.0, 1.1, 1.7, 2.0 | 200 to 560 | 25, 23, 3, 40 | 2.0, 1.7, 0.3, 3.4 | 0 |
| 8 | 0.4, 0.8, 2.2, 4.3 | 140 to 420 | 1, 3, 24, 213 | 0, 0.3, 1.8, 2.0 | 0, 0, 1.4, 32.7 |

A collection now keeps all idle cores instead of half, and stolen time counts as idle. That gives those servers 7 or 8, and changes nothing on saturated cores. In the next run, eleven servers that lost 0.2 to 1.5 cores had a mean queue of 0.1 to 4.3 ms
in collections. The twelfth lost 4.7 cores, and was slow throughout.

Not done: a larger headroom when the budget has room. It would make collections rarer, but a server would take more memory for each subscription. The texts of patched results are still 30% of the garbage.
