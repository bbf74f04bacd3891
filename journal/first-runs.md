# First runs without blocking

## Problem

The rate of first runs on a cold cache limits every failure of a server. On separate machines an 8-core server resumed 1,500 to 7,000 subscriptions a second with idle cores ([fleet.md](fleet.md)).
A first run of the dispatch app has up to four dependent misses. At each, it took the cache's mutex twice and the storage client's twice, wrote a frame of its own, and blocked with its task and, in TypeScript, its VM.
A worker that waits for a mutex keeps its processor from other jobs, and waking it is slow on a virtual machine. Taking the mutexes fewer times had not helped.

`readset-bench resume` now measures this by itself. With two servers, each kill but the first moves all subscriptions to a server with an empty cache.

## Roofline

These are the costs that no design of the read path removes, for each subscription of the dispatch workload, from a profile on busy cores. Six subscriptions share a socket, and 2.2 a query.

| Part | µs |
|---|---|
| Accept, HTTP upgrade, token and their three writes | 30 |
| Decoding and joining the subscription | 12 |
| The function and its result | 20 |
| Registering the read set | 13 |
| 4.6 rows: decoding and caching | 12 |
| Hashing and writing the answer | 15 |

So 8 cores can resume about 80,000 a second if they do nothing else, and sockets are almost half of that.

## Options

| Option | Verdict |
|---|---|
| Shards of the cache's mutex | A fill must be atomic with the feed's writes to its span, and ranges cross shards. It leaves the storage client, the frames and the VMs. Rejected by argument |
| Mutexes that spin longer | The holder is often a preempted thread. Rejected by argument |
| Blocked runs that hand their misses to one task | Keeps a stack, buffers and a VM for each run in progress, none of them in a processor's cache. Rejected by argument |
| **A first run ends at a miss, and is repeated after a load** (chosen) | No run takes either mutex, and a server needs one VM for each processor |

A query is pure, and could already be ended at an unresolved key. A *load* only fills the cache, so it needs no retries and adds nothing to the argument for safety. One job at a time
collects the misses of all runs, sends one message to each region, and installs the answers. A run that gets no further than its last attempt blocks as before. That one rule covers a timeout, a refusal, an
eviction and a fill that the log cannot validate. The attempts of a run are bounded by 8, and by 5 ms in all, so a costly function is not repeated.

The tree of ranges had a read-write lock, which every miss of a point also took. Its nodes are now copied on write.

## Further changes

| Evidence | Change | Gain by itself |
|---|---|---|
| 1.8 repeated attempts for each first run. Most first misses contain an argument or a claim | Each function keeps up to four templates of such keys, from its earlier misses. They are loaded together before the first attempt | 32,276 repeated attempts fell to 8,247 for 18,000 queries. `routeView` needs two round trips instead of four |
| The median and the p99 of the resumes were 47 ms apart. 12,000 results were ready, and waited in one queue with the reads of 6,800 new sockets, as did every other push | The reads of a connection up to its first call are a class of their own | Results leave as they are computed. Not measured by itself |
| The window grows only while its work takes under 100 ms, which four round trips of 25 ms exceed. 128 runs in 100 ms is about the lowest rate that was seen on separate machines | A permit covers one round trip | On a virtual clock, 4,000 runs of two reads of 60 ms end within 2 s instead of 3.75 s |
| Three quarters of the waits for mutexes in the fleet followed a change of routes, which gave every commit in progress a task | Only the commits whose own route has changed continue | Not measured by itself |
| Subscribing waited for batches of registrations | The queue of new subscriptions has its own mutex | Not measured by itself |
| A second herd that subscribed just after the first had left gave bystanders a p99 of 450 to 1,270 ms | Closed subscriptions leave the index in one job at a time, and only one batch of registrations competes with the feed for its mutex | None for the first change: 283 ms before and 319 after, with 50,000 results on busy cores. The servers' own p99 was under 100 ms there, so the load generator is the likelier cause. The second was not measured |

## Result

`resume --scale 0.05 --preload 1 --server-cpus 0-7 --storage-cpus 8-16` on 32 quiet cores moves 99,000 subscriptions and 17,000 sockets to one cold server. The loads alone, one run of two such kills each:

| | Blocking | Loads |
|---|---|---|
| Resume p99, s | 5.5, 5.5 | 3.3, 3.5 |
| The same with `--round-trip 2ms` | 6.0, 5.9 | 4.2, 3.7 |
| `hot --variants cold`, 200,000 TypeScript results on three servers: resume p99, s; CPU of all nodes, s | 9.6; 188 | 7.1; 126 |

`resume --scale 0.01 --functions typescript` ran three builds at the same time on eight busy cores. Each cell has three kills, which move 20,000 subscriptions. CPU is that of queries and loads in the next 6 s:

| | Blocking | Loads | With templates, and the other further changes but the last |
|---|---|---|---|
| CPU, s | 7.1, 6.7, 5.7 | 4.3, 4.2, 3.6 | 3.8, 3.6, 3.6 |
| Of that, creating VMs | 1.4, 1.5, 1.4 | 0.1, 0.2, 0.1 | 0.1, 0.1, 0.1 |
| Resume p99, s | 6.6, 5.6, 7.2 | 4.2, 3.8, 3.4 | 3.3, 3.9, 3.7 |

With the further changes, but for the last, the herd of 200,000 was run three times on a host whose other tenants made the cores wait 160 to 331 s a run, instead of 2 to 16. Its resume p99 was 9.8, 9.4 and 9.2 s, with 131 to 135 s of CPU, and 6.8, 6.9 and
5.9 s with a subquery. Those runs say nothing of the changes. Its functions alone need 55 to 65 s of CPU, and the load generator shares the cores, so 5 s on 32 cores needs a faster engine.

## What failed

- The first timeout of a load was 200 ms, so that one locked key could not delay the others in its message for long. A test with reads of 300 ms then read everything twice, as overloaded storage would have had to. It is now a second, and
  a lost leader ends a load at once.
- I expected the cold VMs to explain why a TypeScript first run cost three times a warm re-run. They explained a third of it. The function alone takes about 330 µs while all 32 virtual cores are busy, against 100 to 160 µs by itself.
- The profile of the engine is flat. Restoring the heap is 8%, and the calls that keep copied fields lazy 14%. Neither was changed.

## Cost

- Code before a first run's misses runs up to nine times. A run that has logged blocks instead, so that no line repeats. The duration of a run in the metrics is that of its last attempt.
- A key that a stuck transaction has locked can delay the other first runs of its message by a second, once.
- The loads, and the registrations, each run on one processor at a time. Each takes about 15 µs for a query, which bounds a server at roughly 60,000 different queries a second.
- Re-runs and mutations still block at a miss, and share reads among themselves but not with loads.
