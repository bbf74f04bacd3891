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

So the machines mostly waited. Six of the network's loaded round trips are about 42 ms: 22 ms above the limit are the machines'. The other 50 ms were ours, as was most of the p99. The journal had blamed the hosts for all of it.

A server was killed in another run, with 12% more commits. **The worst push took 6.8 s, and an answer 35 s.**

| Phase, s after the kill | Half / 90% / all of the servers | The last |
|---|---|---|
| Has the sockets | 0.36 / 2.62 / 2.62 | Took the clients that a slow server had passed on |
| Has joined the subscriptions | 0.53 / 2.62 / 3.77 | Lost 4.7 cores to its host |
| Has run them | 2.28 / 3.66 / 3.77 | The same |

The table ends at 4 s, since clients kept moving. In the first 5 s the median server computed on 2.8 cores, spent 1.8 in the kernel, lost 0.5 and had 2.2 idle, while 1.7 threads waited for a core. A healthy server ran 5,000 to 8,000 subscriptions a second.
The slow answers were those of servers that stayed overloaded and kept their clients.
