# Processors that follow the idle cores

This policy and its flag were removed; `736d1cde` has them. [collector-cost.md](collector-cost.md) has the cause of its tail latency, what replaced it, and the current headroom.

## Problem

A server's profile was flat: a quarter was writes to clients, and nothing else reached a tenth. But every process assumed that all cores were its own. Eight processes on 8 cores
kept over 40 threads, each hand-over between goroutines woke one, and a collection or a herd took all of them at once.

## Options

The settings alternated every 6 s within one run of `dispatch --scale 0.04`, with 2 servers and 3 storage nodes on 3 cores of a busy machine. Cells are µs of CPU for each commit, in two periods.
Latency there was noise.

| Setting of the servers | Servers |
|---|---|
| Unchanged | 688, 635 |
| `GOMAXPROCS=2` | 664, 684 |
| One worker, and all processors | 583, 616 |
| `SCHED_BATCH` | 614, 631 |
| `GOMAXPROCS=1` | 545, 523 |

Only one processor removes the wake-ups, since the runtime wakes a thread whenever a processor is idle. It has three problems:

| Problem | Answer |
|---|---|
| A busy processor polls the network only every 10 ms, and `runtime.Gosched` does not change that | A worker with a backlog waits each millisecond for a pipe that it has written itself |
| `GOMAXPROCS` cannot change during a collection, which takes a quarter of a processor that is 80% busy | The process starts each collection itself, and adds a processor first. No goroutine has to assist either |
| One thread is slower while cores are idle, and loses against other programs with many threads | The policy below |

## Policy

Every 100 ms a process takes the processors that it has used, plus the idle cores beyond one. A process that uses all its processors doubles them, and each job that computes for long gets its own.

The first version had no other rule. Beside busy compilers a thread gets a third of a core, so the process never looked saturated and would have stayed at one.
Doubling at any backlog was rejected by argument: near capacity all processes would double, become less efficient, and keep the backlog. So only a process with a backlog and less than 0.7 cores does.

A server that is silent for a second is dialed by all its clients. Handshakes are goroutines outside the pool, and a worker that yields each millisecond waits behind all of them.
So a long yield lengthens the next turn, and a process with 64 runnable goroutines takes all processors. That was found by argument, after two long runs near capacity had collapsed;
a pause of 1.3 s at scale 0.04 did not reproduce the collapse, even without these rules.

## On 8 cores

Single runs of 12 s with Go functions on an AMD EPYC machine, two clusters at a time on disjoint cores. Cells are claim p50 / p99 in ms, and busy cores.

| Scale | With the policy | Without |
|---|---|---|
| 0.05 | 10 / 47, 5.4 | 12 / 31, 5.3 (`0ccb2b16`, another machine) |
| 0.1 | 15 / 182, 6.6 | 14 / 51 to 59, 6.8 (`2e2ce55`, another machine) |
| 0.14 | 24 / 344, 6.9; 17 / 162, 6.7 | 33 / 142, 7.3 |
| 0.16 | 41 / 356, 7.4 | 82 / 212, 7.3 at scale 0.15 (`0ccb2b16`) |

I expected the saved CPU to lower the p99 too. It lowers the median, but capacity is defined by the p99, so **the policy is off by default**, behind `--adaptive-processors`.
The cause of the tail is not known. The suspects are a collection on two processors, during which the count cannot rise, and the hub's fan-out on one.

## Cost

On cores that other programs saturate, a process with much work gets about one core where it got several. Each change of the count stops the world briefly.

## Headroom

A subscription had 7 to 9 KB of live heap, and the rest of its 27 to 30 KB was the headroom of `GOGC=200`. The headroom is now 75% of the live heap, and at least 384 MiB unless that exceeds 200%.
At scale 0.1 the servers then took 19 KB for each subscription, and 21 at 0.14. The target is 18 KB.
