# Measuring capacity, overload and slow nodes

## Problem

The benchmarks reported load per busy core on a mostly idle machine, which rewards waiting. Collapse under overload, slow nodes,
contended rows and abusive callers had been seen only in one-off runs, so no change could be judged against them.

All figures below are single runs on 4 cores of a shared machine, at scale 0.01 unless stated. They show that an instrument
detects its symptom, and nothing more. "Main" is `a97cea8` without the homes of its client protocol.

## Choices

**Pinning by `taskset` in each command.** Setting the affinity after the start would leave `GOMAXPROCS`, and all that a node sizes by it, at the
whole machine. The prefix also holds for restarts, and for PostgreSQL's children.

**PostgreSQL is tuned for each load.** A grid over its five settings is 1,512 runs, so the search is a coordinate descent, of about
ten. With claim p99 as the cost, twelve runs gave 23 to 54 ms with no trend, and the winner then measured 41: ten seconds hold 20
claims, and the p99 is the slowest. The cost is now p50 plus p99, and no tuning run counts as a result. The service's one interval became two, since
batching checkpoints need not delay a claim's re-run: at scale 0.02 on 2 cores, with re-runs every 2 ms, commits every 5, 10, 25 and 50 ms gave a p99 of 141, 99,
70 and 63 ms.

**An older build brings its own client.** Today's client sends no home, which would add a participant to most commits of `a97cea8`'s servers. To
compare fairly, build `internal/tools/bench`, `cmd/readset-bench` and `internal/tools/localcluster/cluster.go` in that tree, and give `curve` its path. Its client must
also be patched to repeat a request id with its home. Without that, 12,111 outcomes of one overloaded run stayed unknown.

**Links are emulated in user space.** The development kernel has no netem. A TCP proxy can add delay, but hides loss from the endpoints' TCP.
So routing rules send the chosen addresses through a TUN device. With a round trip of 2.5 ms, main gave a claim p50 of 66 ms and a checkpoint answer of 44 ms;
`a97cea8` on separate machines had given 71 and 42.

**A slow CPU is a quota enforced by signals,** relative to what the node used before. A control group needs privileges, and under a fixed duty cycle a
lightly loaded node catches up in each slice.

**Overload abandons its backlog.** At 5 times the capacity for a minute, clients that retry to the end would need minutes more. Only the mutations in
doubt are repeated ([checker.md](checker.md)).

## Does each instrument see its symptom?

| Case | Result | Reported before |
|---|---|---|
| One row, `a97cea8`, scale 0.02 | p99 86 ms at 10 a second, 251 ms at 20 | 20 to 55 a second |
| 20 races a second, the same | All commit, p99 569 ms | 12.6 a second, p99 4.5 s |
| 100,000-row commit, `a97cea8` | Bystanders wait 3.3 s | 2 to 3 s |
| Head of a queue, main | 525 ms | Up to 4 s |
| 2,000 mutations of 60 ms, main | p99 35 s with one server. With two it is 2.4 s, since clients leave | 26 s |
| 4 looping subscriptions, main | An 80 ms query takes 4.7 s | 5 s |
| Query above the read limit, main | 1.1 more cores | 1.3 |
| Herds of 4,000 and 4,200, main | 5.9 and 4.1 CPU seconds | 2.7 and 1.2 cores |
| A server on 4 Mbit/s, main | Pushes 29 s late | 30 s |
| Mobile clients, main | 1.2 and 1.8 reconnects per client and hour; 3.8 with twice the jitter | About 20. The difference is not explained |
| Overload, `a97cea8`, scale 0.02 on 2 cores | 3,400 commits/s of 5,000 offered, and 2,600 of 12,000; push p99 3.8 and 2.3 s | Collapse at scale 0.2 |
| Unread commits, main | 1.16 times the CPU from 300 to 2,400 a second, where the cluster saturated | In proportion, at the fleet's size |

The overload run carried 1,000 commits/s within 100 ms, and saturated at over three times that, because batches grow. So 85% of the capacity is easy to meet on a
small cluster: read the fall of the curve too.

One case was new. A server that is cut off together with the storage nodes of its zone keeps its clients, which get no push until the partition
heals: 11 s, in both versions. It drains only if it reaches no storage node at all.

## Wrong guesses

- **Two million deletes are enough to stall a node.** The first version deleted through both servers, whose caches then knew the range to be empty: no scan at all. The second
  scanned for 2.5 s, but outside the event loop, and nobody waited. Only a producer that writes to the region meanwhile makes validation repeat that scan on the loop.
- **510,000 rows read through an index exceed the limit of a million reads.** Each counts once. The query now scans 300,000 rows four times.
