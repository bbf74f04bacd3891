# Hot writes with different results

`readset-bench hot --results personalized --warmup 2s --preload 2`, with default settings. "Full size" is 200,000 subscribers and 12
servers on one quiet 32-core machine, which also runs 3 storage nodes and the generator. "Small" is 2 servers on 6 cores of a shared
machine, with `GOMAXPROCS=16` to oversubscribe them alike, and 33,333 subscribers (28,000 with TypeScript). Each figure is one run.

## Problem

At full size, ten writes a second took 3.5 s to their last delivery, and bystanders had a p99 of 360 to 999 ms. With `GOMAXPROCS=2` an
earlier commit had met the bounds. The scheduler is fair among causes, so a bystander's re-run did not wait. But each server gave the herd
28 workers, 336 runnable threads in all, and a bystander's commit passes through a dozen threads of four processes. Each of them then waited
for the kernel's scheduler. A server with a CPU quota, or one beside other programs, is in the same position.

## Few workers, by a deadline

A herd of 4,096 queries or more, and a deploy, now run in a pool of their own. It starts only as many workers as would finish within 600 ms:
one, for 16,667 Go queries. Their pushes wait 20 ms in the queue for bulk writes, apart from those of bystanders.

| Small, Go | Single: last delivery | Bystanders | Repeated: last delivery | Bystanders |
|---|---|---|---|---|
| One pool, no pacing | 728 ms | 324 ms | 3,024 ms | 791 ms |
| Pacing (`rerun-scheduling.md`), the pool and the bulk queue | 998 ms | 122 ms | 1,105 ms | 190 ms |

The pool and the queue were not measured apart. Pacing with a weight of 1/16 in the common pool had left single writes at 360 ms: a worker
that started for any reason went on to take the herd's jobs.

The deadline trades the herd against bystanders. Full size, Go, alternating; the first run at 300 ms lost 107 s of CPU to its host:

| Deadline | Single: last delivery, ms | Bystanders | Repeated: last delivery | Bystanders |
|---|---|---|---|---|
| 600 ms (chosen) | 662, 646, 632 | 88, 65, 60 | 995, 1,070, 1,023 | 82, 65, 71 |
| 300 ms | 1,284, 590, 608 | 222, 78, 127 | 1,192, 941, 874 | 256, 77, 116 |

Steady bystanders had 42 to 61 ms. Halving the deadline gains little here, because the machine is then full. On a server with many idle
cores it would gain, and that is the cost of this design: such a server could deliver a herd several times sooner.

Lowering the priority of the herd's threads would give both. It was not tried: a Go program cannot keep a starved thread from holding a
lock, or from delaying the collector's pauses.

## When the deadline cannot be met

A TypeScript re-run of this query costs 150 to 200 us, so a pass at full size needs the whole machine for about 2 s. Every server then fell
behind its deadline and started all its workers. Heartbeats were late, clients moved, and their first runs added to the load.

The pool's limit now follows the processors that the process gets. Every 50 ms, if the process's CPU time is below 0.9 for each active worker,
the limit drops to what it got, plus one; otherwise it rises by one. Telling contention from the outliers among job times would need no system call, but
a herd with a few expensive queries looks the same, and would be cut to one worker on an idle machine.

| Small, TypeScript | Single: last delivery | Bystanders | Repeated: last delivery | Bystanders |
|---|---|---|---|---|
| No limit | 1,547 ms | 350 ms | 2,721 ms | 659 ms |
| A limit that is rounded, and rises by a quarter | 1,829 ms | 162 ms | 2,154 ms | 168 ms |
| Rounded up, and rising by one | 1,618 ms | 122 ms | 2,173 ms | 367 ms |
| + no pacing while the herd is behind its deadline | 1,519 ms | 198 ms | 1,609 ms | 117 ms |

At full size with TypeScript the limit moves the miss from the bystanders to the herd. The two runs were on different virtual machines:

| Full size, TypeScript | Single: last delivery | Bystanders | After a deploy | Bystanders | Repeated: bystanders |
|---|---|---|---|---|---|
| No limit | 1,962 ms | 467 ms | 1,999 ms | 309 ms | 7,963 ms, and clients moved |
| With it | 2,540 ms | 116 ms | 2,669 ms | 159 ms | 6,914 ms |

The 6.9 s were refusals. A server refused all mutations once a re-run had waited 1.5 s, which cannot shorten a queue that holds each query
once. A late herd now refuses only new subscriptions, and those bystanders had 94 to 194 ms.

The limit at first lacked its "plus one". A process that loses 15% of every thread's time, to a hypervisor or to a thread on the same core,
then never got more than the workers it had, even if that was one. It showed as a last delivery of three times the median. TypeScript on 12
servers, alternating, as last delivery and bystander p99 in ms:

| Subscribers | Limit | Single | Repeated | After a deploy |
|---|---|---|---|---|
| 100,000 | Rounded up | 1,411, 109; 1,300, 74 | 1,789, 68; 1,942, 69 | 1,166, 81; 1,249, 123 |
| 100,000 | Rounded, plus one (chosen) | 1,204, 76; 1,129, 97 | 1,556, 97; 1,444, 103 | 1,124, 74; 1,162, 79 |
| 200,000 | Rounded up | 2,771, 145 | over 2 s, 131 | over 2 s, 113 |
| 200,000 | Rounded, plus one | 2,303, 121 | over 2 s, 94 | 2,253, 199 |

"Over 2 s" is an infinite latency in the report: a subscription was replaced by the workload's churn after it had waited that long.

## What did not help

For a shared result, 48 writers start at once on three servers. One writer per 2,048 waiting sockets instead of per 256 was meant to spare
bystanders. In three alternating runs, single writes took 171, 200 and 203 ms with bystanders at 89, 133 and 130 ms, against 363, 172 and 179
with 242, 78 and 86. That is within the noise, so 256 stayed.

## All variants at full size

One run each, just before the limit's "plus one", in ms. The shared herds are on 3 servers. Last delivery, then bystander p99:

| Variant | Different results, Go | One result, TypeScript | Different results, TypeScript |
|---|---|---|---|
| Single | 924, 99 | 169, 120 | over 2 s, 224 |
| Repeated | 989, 85 | 615, 93 | over 2 s, 194 |
| Deploy | | 532, 68 | 2,894, 160 |
| Reconnect | 608, 60; resume p99 322 | 166, 80; resume p99 635 | 3,803, 528; resume p99 1,516 |
| Cold | 1,929, 1,630; resume p99 3,097 | 2,167, 745; resume p99 2,408 | 7,318, 3,752; resume p99 8,716 |

The last column's machine lost 234 s of CPU to its host. In the cold variant the bystanders reconnect too. No run had a wrong result.

## What is left

200,000 different TypeScript results need more than the 2.7 cores that each of 12 servers has on one machine, and miss 2 s. Cheaper rows and results saved an eighth of a re-run
in a loop, and nothing visible here: 2,296, 2,468 and, with much host wait, 4,338 ms. An interpreter of our own saved a third, and was rejected (typescript-runtime.md).
The same 16,667 results per server on 6 servers, with 5.3 cores each, take 1,131, 1,179 and 1,776 ms. So the time follows the cores. With Go, the
last delivery misses the goal of 500 ms by the choice of the deadline.
