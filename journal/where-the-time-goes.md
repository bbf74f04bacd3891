# Where the time goes

The main job is the dispatch workload at the fleet's size: 2M subscriptions and 50,000 commits a second, on 60 storage nodes of 4 cores, 12 servers of 8 and 25 generators of 4, with 1,200 shared sockets.
[docs/fleet.md](../docs/fleet.md) has the machines and the commands. Their hosts are shared and their packets pass a user-space tunnel, so each machine also runs a probe that shares nothing with readset: it times a timer, and a
refused connection to a storage machine. That is the *network's round trip* below. Every run was checked, and none had a wrong result or a lost commit.

## The questions

One machine has neither 60 stores nor a cost for each packet, and a third of the fleet had not shown the delay.

1. A claim took 83 to 94 ms, with half of the cores idle. How much of that is the machines', and how much our own waiting?
2. Which phase takes the time after the loss of a server?
3. What do the pacer and the choice of faster leaders each gain? What breaks under a hot write, at twice the load, and when all sockets are reset?
4. Do 340,000 sockets hold on 36 servers, now that a stalled client stays with its server? That takes 34 generators or more.
5. What happens with data beyond the caches, on a disk with few operations a second? Three stores answer that.
6. What do all changes gain together? Only alternating runs on the same machines can say.
7. Does the failure of one of 60 stores, or of the oracle's, stay within 1.5 s for pushes and 3 s for answers? With 7038974d the oracle's missed that, and only at this size.

## The limit

A claim needs 6 sequential round trips: the five of [its life](../docs/architecture.md#the-life-of-a-claim), and one read that misses the cache. At the idle network's 3 ms, with a sync of 0.7 ms and about 1 ms of CPU, **the limit is 20 ms.**

After a server's loss, each of 11 others takes 15,000 subscriptions, at 140 µs each on the 3 cores that it has idle: 0.7 s. With a reset connection and ten round trips, **the limit is 0.8 s,** plus the detection of a server that is only silent.

## Before: 135b38f5

One run of 30 s. **A claim took 94 ms, and 369 ms at p99: 4.7 times the limit.** A checkpoint, which has one leader and no rival, took 60 and 807 ms.

| Half / 90% / all of the machines, cores | Servers, of 8 | Stores, of 4 | Generators, of 4 |
|---|---|---|---|
| Computing | 2.06 / 2.40 / 2.72 | 0.41 / 0.53 / 0.60 | 0.48 / 0.62 / 0.74 |
| Sending, and the rest of the kernel | 1.83 / 1.96 / 2.04 | 0.90 / 1.03 / 1.51 | 0.99 / 1.09 / 1.28 |
| Of those two, the tunnel | 0.59 / 0.67 / 0.68 | 0.27 / 0.33 / 0.50 | 0.32 / 0.37 / 0.42 |
| On disk | 0 | 0.19 / 0.23 / 0.26 | 0 |
| Waiting for the host (stolen) | 1.11 / 2.96 / 3.06 | 0.72 / 2.18 / 2.66 | 0.58 / 1.77 / 2.48 |
| Idle | 2.68 / 3.06 / 3.33 | 1.46 / 2.21 / 2.52 | 1.57 / 2.32 / 2.43 |
| Threads that wait in the kernel for a core | 1.58 / 1.84 / 1.87 | 0.51 / 1.05 / 1.21 | 0.94 / 1.36 / 1.85 |
| Packets a second, both ways | 45,800 / 55,400 / 58,700 | 7,400 / 9,700 / 31,000 | 14,200 / 14,400 / 14,600 |
| The network's round trip, mean, ms | 8.4 / 15.0 / 19.5 | 5.3 / 12.2 / 15.3 | 5.3 / 11.0 / 22.1 |

| Phase of a commit, ms | Typical, at most | Slowest 1%, at most | Mean on half / 90% / all of the machines | Waits for |
|---|---|---|---|---|
| In the server's queue | 0.1 | 819 | 15.2 / 52.3 / 102.1 | The server's collections |
| Run | 0.1 | 26 | 0.4 / 1.1 / 2.2 | A claim's read of the truck's bookings |
| Commit, as the server sees it | 51 | 205 | 39.0 / 49.9 / 56.2 | A round trip, and the next three |
| Locks | 0.1 | 3 | 0.2 / 0.6 / 1.6 | |
| Timestamp | 13 | 102 | 11.6 / 26.5 / 43.4 | An earlier batch, and the oracle's tunnel |
| Replication | 6 | 102 | 8.1 / 25.2 / 41.9 | A round trip and a sync |
| Outcome, with several leaders | 26 | 102 | 20.8 / 30.4 / 37.4 | The slowest leader |
| A server fetches the value | 26 | 205 | 20.6 / 28.2 / 41.3 | A round trip, and the commit |
| Re-run | 0.8 | 410 | 6.8 / 27.7 / 32.5 | The server's collections |
| Write | 0.1 | 2 | 0.0 / 0.0 / 0.1 | |

**The last machines were slower ones.** The last server had 0.6 times the work, and lost 3.0 cores to its host. The last store had 0.3 times the work, and lost 2.5.

So the machines mostly waited. Six of the network's loaded round trips are about 42 ms, so at least 22 ms above the limit are the machines'. The other 50 ms are waits in our design, which slow machines lengthen. The stalls of collections were ours too, and the journal had blamed the hosts for them.

A server was killed in another run, with 12% more commits. **The worst push took 6.8 s, and an answer 35 s.**

| Phase, s after the kill | Half / 90% / all of the servers | The last |
|---|---|---|
| Has the sockets | 0.36 / 2.62 / 2.62 | Took the clients that a slow server had passed on |
| Has joined the subscriptions | 0.53 / 2.62 / 3.77 | Lost 4.7 cores to its host |
| Has run them | 2.28 / 3.66 / 3.77 | The same |

The table ends at 4 s, since clients kept moving. In the first 5 s the median server computed on 2.8 cores, spent 1.8 in the kernel, lost 0.5 and had 2.2 idle, while 1.7 threads waited for a core. A healthy server ran 5,000 to 8,000 subscriptions a second.
The slow answers were those of servers that stayed overloaded and kept their clients.

## The changes

| Change | Gain by itself |
|---|---|
| [Collections keep the idle cores](collector-cost.md#on-a-machine-of-its-own) | Mutations that queue for over 51 ms during collections: 1 to 13% of all, to 0 to 2% |
| [No pacer](transport.md#the-pacer-is-removed) | 5 ms of a claim |
| [Leaders avoid slow stores](slow-leaders.md) | 4 ms of a claim on quiet hosts; about 12 ms if the oracle's is slow |
| [Reads of gaps, notices of conflicts, early timestamp requests](fleet-claim-waits.md) | A read in 70 to 85% of claims; 2 ms and 2 ms in the simulation. Not measured apart on the fleet |
| [Slow servers shed](gradual-shedding.md), [stalled clients stay](stalled-clients.md) | On one machine only. No gain is shown on the fleet |
| [Joins and loads in batches](resume-steps.md), [queries of lost sockets](detached-queries.md) | On one machine only. The fleet's servers are short of cores first |

## After: c2f03708

Both builds alternated on the same machines, whose hosts became busier meanwhile. The first run of the new build was fafa2ac0, whose oracle does not move. The round trip is the network's, from the median server.

| In their order | Claim p50 / p99, ms | Round trip, ms | Any delivery, p99, ms | Late updates; refusals | The generators' lag, p99, ms |
|---|---|---|---|---|---|
| New | 77 / 373 | 9.2 | 487 | 0; 0 | 30 |
| 135b38f5 | 100 / 322 | 11.0 | 737 | 0; 12 | 30 |
| New | 100 / 557 | 13.4 | 1,532 | 1,751; 2,727 | 47 |
| 135b38f5 | 105 / 457 | 14.5 | 1,090 | 9,427; 63 | 45 |
| New | 74 / 356 | 9.3 | 442 | 0; 0 | 69 |
| 135b38f5 | 104 / 1,507 | 11.3 | 2,130 | 30,626; 8,735 | 758 |

**The median run takes 77 ms instead of 104, which is still 3.9 times the limit. The p99 shows no gain.** The new build also had shorter round trips, and I cannot say whether it caused them: a claim took 7.5 to 8.4 of them, against 7.3 to 9.2.
So the gains that stand are those that were switched within one run. On quieter hosts, with a round trip of 5.4 ms, a build with most of the changes took 42 / 315 ms, and 38 in its seconds without the pacer. That run had no control.

The last run of the new build:

| Half / 90% / all of the machines, cores | Servers, of 8 | Stores, of 4 | Generators, of 4 |
|---|---|---|---|
| Computing | 2.15 / 2.38 / 2.68 | 0.43 / 0.57 / 0.90 | 0.50 / 0.63 / 0.65 |
| Sending, and the rest of the kernel | 1.81 / 1.98 / 2.01 | 0.92 / 1.05 / 1.43 | 0.96 / 1.05 / 1.09 |
| Of those two, the tunnel | 0.62 / 0.68 / 0.70 | 0.29 / 0.34 / 0.49 | 0.33 / 0.37 / 0.38 |
| On disk | 0 | 0.18 / 0.21 / 0.28 | 0 |
| Waiting for the host (stolen) | 1.03 / 2.50 / 3.50 | 0.65 / 2.01 / 2.58 | 0.58 / 2.01 / 2.27 |
| Idle | 2.70 / 3.12 / 3.55 | 1.58 / 2.20 / 2.72 | 1.79 / 2.25 / 2.27 |
| Threads that wait in the kernel for a core | 1.60 / 2.12 / 2.18 | 0.41 / 0.89 / 1.10 | 0.95 / 1.57 / 1.60 |
| Packets a second, both ways | 52,000 / 56,300 / 57,100 | 9,200 / 11,400 / 31,000 | 14,100 / 14,500 / 14,600 |
| The network's round trip, mean, ms | 9.3 / 16.6 / 19.8 | 4.7 / 8.9 / 15.7 | 4.3 / 13.9 / 17.9 |

| Phase of a commit, ms | Typical, at most | Slowest 1%, at most | Mean on half / 90% / all of the machines |
|---|---|---|---|
| In the server's queue | 0.1 | 205 | 0.8 / 16.3 / 45.0 |
| Run | 0.1 | 13 | 0.3 / 1.0 / 1.9 |
| Commit, as the server sees it | 51 | 205 | 30.9 / 40.2 / 44.0 |
| Locks | 0.1 | 3 | 0.2 / 0.4 / 7.3 |
| Timestamp | 13 | 51 | 13.2 / 20.3 / 29.1 |
| Replication | 6 | 51 | 5.9 / 14.1 / 37.4 |
| Outcome, with several leaders | 6 | 102 | 10.1 / 23.4 / 32.1 |
| A server fetches the value | 13 | 102 | 14.3 / 23.0 / 33.7 |
| Re-run | 1.6 | 102 | 2.1 / 7.5 / 13.9 |
| Write | 0.1 | 2 | 0.0 / 0.1 / 0.1 |

The last were again slower machines: a server with 0.7 times the work that lost 2.2 cores, and a store with 0.7 times that lost 2.6.

| Phase, s after a kill: half / 90% / all of the servers | 135b38f5 | New | The last, with the new build |
|---|---|---|---|
| Has the sockets | 0.46 / 1.95 / 1.95 | 0.29 / 2.42 / 2.42 | A fast server, which took 1.5 times the clients |
| Has joined the subscriptions | 0.53 / 2.19 / 2.19 | 0.51 / 0.86 / 2.67 | The same |
| Has run them | 3.28 / 3.70 / 3.70 | 2.54 / 3.50 / 3.69 | 2.3 of its threads waited for a core |

These also end at 4 s. Meanwhile the median server of the new build computed on 3.0 cores, spent 1.6 in the kernel, lost 0.8 and had 1.6 idle, while 2.1 threads waited for a core.

## Faults

Cells are the worst push and the slowest answer, in seconds. The faults of a run were 14 to 22 s apart, so on busy hosts one had not ended before the next. The zone has 20 stores and 4 servers, and is cut off for 12 s.

| Build; hosts | A server is killed | A server is paused | A zone | Late updates outside the period of faults |
|---|---|---|---|---|
| 135b38f5; busy | 6.8; 35 | 9.5; overlaps | | 84 |
| af407ec1 with the first three changes; quiet | 2.7; 2.2 | | 12.3; 34 | 0 |
| 0c542632; busy | 3.5; 5.5 | 4.9; 5.0 | 26.8; 36 | 3,047 |
| c2f03708; the machines of the alternating runs | 7.8; 11 | 42.8; 51, into the next | 27; 29, until the traffic stopped | 69,096 |
| 135b38f5; the same machines, next | 45; 79, into the next | Overlaps | 47; overlaps | 172,937 |

The last two were late before any fault, by up to 7 and 11 s. In the first of them, a server that lost 4 cores had shed its clients, looked healthy while idle, and took 65 sockets in the two faults. It then ran only 400 to 1,900 subscriptions a second, and their first results waited up to 31 s.

### One store

One run of fde08328 had 110 s of traffic, and four faults of 6 s each, at least 15 s apart. It checked 5.7 million results, and failed with 5,138 late updates. Without a fault, the worst push of a second was 0.2 to 1.4 s.

| Fault | Worst push; slowest answer, s | With 7038974d, on other hosts |
|---|---|---|
| The oracle is killed | **4.5; 3.7** | 1.0; 3.6 |
| Another store is killed | 0.6; 1.0 | 0.5; 0.7 |
| Another store is paused | 0.7; 1.2 | 0.8; 1.9 |
| The oracle is paused | **4.9; 5.8** | Not run |

**The oracle's failover was not the delay.** Timestamps returned after 0.6 s, and ten of the twelve servers had a current frontier within 1.2 s. The others needed up to 1.6 s, and then had to commit and push the backlog.
In each fault two servers became late enough to move clients: one lost 2.2 to 2.6 cores to its host, and one had a processor that spent 1.4 times as long on less work. After the pause the first was 1.9 s late, and its mutations waited 3.4 s for admission.
The two builds did not share machines, so this run neither shows nor excludes a regression from 1.0 s.

### A proxy, and a slow server

Three runs of each at scale 0.1 on 32 idle cores, with fde08328, are in [the manual](../docs/guarantees.md#under-faults). All miss 2 s. Those behind HAProxy failed with 4,756, 886 and 202,583 late updates, at 71, 14 and 293 s of steal.
In the last, a kill cost 121,579 dials for 22,933 reconnects. Beside a slow server a resume takes under 0.8 s, so the rest of its 3.5 to 4.7 s passes before that server has sent `move`.

## Pushed further

| Load, one run each | What happened |
|---|---|
| Twice the commits and churn, on quiet hosts | All 100,000 a second committed, with a claim of 87 / 651 ms. Two servers that lost 4 cores shed most clients; 557 late updates, 5,186 refusals |
| All sockets reset, on quiet hosts | Worst push 4.2 s, and normal after 6 s |
| A write that changes 200,000 different results | Last delivery 0.70 s, bystanders' p99 303 ms (159 without the herd). With c2f03708 on the busiest hosts: 1.16 s and 729 ms |
| A claim under that herd, while a server is killed | Last delivery 4.3 s, bystanders' p99 1.3 s; 167,736 late updates in that whole run |
| 340,000 sockets on 36 servers, with 34 generators (496d5054) | Claim 78 / 3,408 ms, 138,725 late updates. Two generators were out of CPU. Nine servers shed at once, which is now bounded |
| The same with 50 generators (fb30a540) | Claim 72 / 2,408 ms, 67,660 late updates. One server's pushes were 3 s late, and the generators lagged by 274 ms at p99 |
| Three stores of 1.7 GB with 8 MiB of cache, cold files and 8,000 disk operations a second | A store's kill cost 0.5 s with both builds. A kill of one of two servers of 4 cores cost 2.7 s before and 4.8 s after, on a slower machine with more subscriptions. No 200 GB store was run |

Among the moved subscriptions of the hot runs, some resumes are reported as 10 to 21 s long, also in a run without a late update. I did not explain that.

Other runs, at 135b38f5 with one setting changed: CUBIC instead of BBR, 95 / 385 ms; no pacer, 109 / 442; also half the threads on half of the nodes, 89 / 291; fixed processors in collections, 101 / 451. Two runs never started, since the benchmark waited for slow stores to lead.

## What stands in the way

| Row | Obstacle, and its measurement | Expected failure |
|---|---|---|
| Claim p50 of 40 ms | Any program's round trip from a loaded server takes 9 ms, so six of them and nothing else take over 40. Ours are the feed's poll, and a timestamp of 2.8 round trips of a store | `ValueWaitsForTheNextPollOfABusyFeed`. [Slow voters](bugs/slow-system-voters.md) have since been fixed |
| Claim p99 of 150 ms | The network's own p99 is 26 to 102 ms for one round trip, and the generators lag by 30 to 69 ms. Two to five servers of twelve lose over 2 cores, and only one may shed | `ServerOnASlowLinkMovesItsClientsSlowly` |
| 340,000 sockets | A socket costs 5 packets a second. A server's tunnel then carries 76,000, with a round trip of 13 ms. Heartbeats are a quarter of the writes, and the bound of 2 s needs them | `NearlyFullLinkStaysCongestedAfterALongStall` |
| A server, a zone, the slowest answer | A server with a backlog gets 4.2 to 4.5 of its 8 cores: the host takes 1, and 2 threads wait in the kernel while 1.5 cores idle. Its steady load needs 2.7, and 1.5 times that after a zone | `MassResumeMissesItsDeadline` |
| The oracle's failure | The slowest servers have no spare CPU for the backlog of 0.6 s without timestamps | `MassResumeMissesItsDeadline` has the same shortage |
| Behind HAProxy | Departures take up to 1.6 s after a pause and 2.5 s after an isolation, and the resumes then share the cores with the proxy | `MassResumeMissesItsDeadline` |
| One slow server | It moves its clients gradually, with the CPU or bandwidth that it lacks | `ServerOnASlowLinkMovesItsClientsSlowly` |
| Bystanders of a hot write | Their p99 is 159 ms or more without the herd, for the reasons above | `PatchesOfAHerdCopyWholeResults` |

A server would gain most from fewer sleeps of its threads, since each wake-up waits in that kernel. The mutex of the storage client is the largest cause of them in a failover.
