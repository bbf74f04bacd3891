# The cost of an idle node

## Problem

An idle storage node with 400 replicas and 12 servers used 12.5% of a core, against a target of 5%. No profile showed work per region.
It made 813 socket writes and 1,780 context switches a second, and half of the CPU was the Go runtime going to sleep and waking up.

I had estimated 450 writes. The rest were redundant:

| Message | Why it was redundant |
|---|---|
| A node's ping of each server, and the server's of the node | A frame goes out every 100 ms anyway. It now asks for the pong, and the next frame echoes that |
| A heartbeat to each peer every 100 ms | The idle round probes the same peers in the same tick, just after it. Heartbeats now wait 125 ms |
| Pings between nodes | They fired at 100 ms, just before the probe that would have confirmed the link. They now wait 150 ms |

Socket calls also stopped going through the runtime's hooks, which woke its monitor thread for each burst.

## Numbers

15 nodes, 2,000 regions and 12 idle feed followers on 7 cores of a busy machine. The changes were measured only together.

| | Share of a core per node | Context switches a second |
|---|---|---|
| Before | 12.5% | 1,780 |
| After | 9.0% and 5.6%, in two runs | 850 to 880 |

A link is still given up after 300 ms.

## At the fleet's size

60 nodes, 12 servers and 8,214 regions, on 5 cores of a busy virtual machine. The same cluster varied by a quarter from one window
to the next, and once doubled for several seconds. With the code of `6f0807c` the cores were saturated, and I gave up on the
splits after two minutes.

### What failed

| Failure | Cause | Change |
|---|---|---|
| The oracle stalled, and did not recover | A status of 8,000 regions took longer than the 100 ms after which its caller asks again | Statuses list at most 20,000 regions a second, and are sorted only after a split |
| Each node sent 100 requests for the cluster's info a second during that stall | It asked all 60 join addresses | It asks three |
| Each node sent 460 pings a second | Every relay that a search tried was then monitored for 5 s, so all pairs pinged each other | Only the relay in use is |
| 433 copysets, and 21 peers per store for good | With every store in too many copysets, all were redundant, and none could take another's regions | They are marked from the smallest up, and a marked one no longer counts: 84 copysets, 7 peers |
| Thousands of warnings that a peer is down | Some were for peers whose heartbeats had ended with the last shared region | Those are not logged |

My first fix for the copysets let a redundant one absorb any smaller one. In the model, 400 scattered regions of 8,000 then cost
16,363 copies. The chosen one costs 1,318.

### Each change by itself

A throw-away build switched one change off at a time in a running cluster of the full size. Each figure is one window of 3 s, in
percent of a core.

| Switched off | Median node | System leader |
|---|---|---|
| Nothing | 2.6 | 6.6 |
| Idle rounds spread with the probes, so that one node asks the oracle and not 60 | 3.1 | 15.5 |
| Reports carry only changed regions, and so allow the next row | 2.9 | 18.9 |
| Plans of a settled cluster visit 2,000 regions a second | 2.8 | 14.0 |
| Reports and their acknowledgements cause no pings | 3.0 | 11.0 |
| Ticks wait for the next turn (two pairs, at another time) | 3.6, 3.6 against 3.4, 3.3 | 6.7, 7.2 against 6.4, 7.1 |

Not measured by themselves: monitoring a healthy link for 1.25 s after a message instead of 5 s, a smaller audit sample in large
clusters, and the rate limit of rounds for progress requests. That limit is for loads too light for batches, in which every commit makes
every node send every server a frame. In virtual time it holds a node with 12 servers to 65 frames a second, where it could send 250.
It can add 16 ms to a push there.

### What did not work

| Attempt | Result |
|---|---|
| Ticks of the node and the mesh on the same grid | 3.7% with it and 3.5% without, with 15 nodes. Removed |
| Any node takes over the idle rounds when one is 25 ms late | On busy cores rounds are later than that, and each takeover reached all nodes: 17 rounds a second. The margin is 100 ms |
| Only the system leader starts idle rounds | In one run they did not spread, probably because its stores shared no region with the others. It used 21% |
| A server does not ask the oracle while frames advance its stamp | Wrong: only an answer shows that the frames are not all delayed. Removed |
| Servers ask the oracle at the same moments | No gain above the noise |
| Reports do not wake the loop | No gain above the noise |
| `GOMAXPROCS=1` | 2.7% against 3.4%, and half the context switches. Not adopted: it would have to change with the load. 32 gave 3.6 to 3.8% |

### Result

`readset-bench idle --subscription-servers 12 --preload 1`, one run each. A cell is the median storage node, then the busiest.

| Nodes, empty regions | Idle, before | Idle, after | 5 commits/s, before | 5 commits/s, after | Idle server, after |
|---|---|---|---|---|---|
| 15, 0 | | 2.8, 7.2 | | 3.0, 7.1 | 3.8 |
| 15, 2,000 | 4.8, 13.0 | 4.1, 6.7 | 6.1, 13.3 | 4.9, 7.6 | 3.5 |
| 30, 4,000 | 4.4, 16.8 | 3.3, 6.2 | 5.6, 17.1 | 4.1, 8.1 | 3.8 |
| 60, 8,000 | | 2.8, 6.7 | | 3.5, 8.2 | 5.2 |

Compilations shared the cores during parts of the runs "before". In the last run the servers were paused during the splits, to
spare the cores. An earlier one without that timed out waiting for first results, and one before it did not.

**The system leader misses the 5%**, although its cost no longer grows over these sizes. At the full size, per second:

| | Typical node | System leader |
|---|---|---|
| Frames sent, each answered by a pong | 121 | 120 |
| Peer batches sent | 137 | 190 |
| Pings and pongs sent | 34 | 63 |
| Reports sent, or acknowledged | 2 | 118 |
| Timestamp requests answered, 48 of them from servers | 0 | 57 |
| Turns of the loop | 140 | 326 |
| Context switches | 420 | 920 |
| System calls, under `strace` | 270 `sendto`, 470 `recvfrom`, 260 `futex`, 250 `epoll_pwait`, 70 `nanosleep` | |

What remains:

- The leader's extra cost is messages. Not tried: acknowledging only some empty reports, and fewer probes of the oracle by servers.
- A round still looks at each region that the node leads, and maintenance and reports at each replica. That was about 3% of the samples in the leader's
  profile, and plans another 3%. It does not explain the difference between the first two rows, whose cause I do not know.
- Every node sends every server a frame per round, so a node's cost grows with the servers, and a server's with the nodes. At 50 commits a
  second the median of 15 nodes was 12.7%, and 13.4% before.

`dispatch --rate-factor 2`, alternating: 0.55, 0.69 and 0.55 storage cores before, and 0.65, 0.59 and 0.54 after. The second build
also had unrelated changes.
