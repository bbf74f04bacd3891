# Moving clients off a slow server

## Problem

A client left its server only if that was silent, or drained. A server that was slow still sent heartbeats, and so kept its clients while the others had
room. Those that did leave returned within 70 s, since a handshake was the whole test. A server that was cut off together with its zone reached some
storage node, and so never drained.

## Who decides

| Option | Verdict |
|---|---|
| Clients leave a server that reports only staleness for 10 to 20 s, as the TypeScript client did | Removed. It is too late, and in an overload of the whole cluster it moves every client, again and again |
| Servers compare the reports that they commit each second | Only for [load bounds](affinity.md). A server that is late on its link to storage can neither write nor read them |
| Servers dial each other | Not built. They have no addresses of each other, and it would not test the clients' way to them |
| A late server has clients probe the others, and each client checks its target before it leaves | Chosen. It needs no setting, and a load balancer is just a random other server |

A server's delay is the highest of the age of its feed, the wait in its pool, and the wait of pings to its clients. Delays that may follow a client
count as at most 600 ms. A receiver reports the wait of its resumes, which holds back the sender until its own delay is 1.2 s.

## Results

`readset-bench chaos --faults F` at scale 0.02, with 6,800 clients and 3 servers on 6 cores of a Xeon VM whose other cores were busy. "Before" is `a97cea8`
with the same faults, and "after" is `dcd25a6`. Figures in brackets are from 4 cores, just before the change.

| Worst push delay | Before | After |
|---|---|---|
| `slow-cpu-server` | 12.4 s, and 8.0 s later (3.6 s, and 2.5 s later) | 2.8 s |
| `slow-link-server` | 2.0 s, after the fault above had moved clients (27.5 s) | 3.3 s |
| `lossy-link-server` | 2.0 s (2.0 s) | 1.8 s |
| `slow-link-to-clients`, `lossy-link-to-clients` | not measured | 1.6 s, 1.6 s |
| `isolate-zone`, alternately | 10.9, 10.8, 11.4 s | 1.43, 1.44, 1.84 s |

After its first late period, no fault of `slow-node` had a push over 2 s late, in two of two rounds. The earlier round, before the last change below, had 3.5 s at worst.

## Feedback loops and wrong guesses

| What | Measurement |
|---|---|
| The share first doubled each 150 ms, and shared delays counted up to 750 ms | `isolate-zone` failed with 2.16 and 2.25 s, and passed once with 1.86 s. The oracle in the zone issues timestamps for 0.4 s more, so the feed looks fresh for that long. Now 100 and 600 ms |
| Adding the shared delay to the local one, to regain those 0.4 s | 1.46, 2.20, 1.59 s, with 900 extra moves in two runs. Timestamps jump when the oracle fails over, so for a moment the healthy servers seem later than the one that is cut off. Dropped |
| A server reported its mean delay over 3 s | With `lossy-link-oracle` every server stalls about once a second, and each looked better than the others between two stalls: 2,303 moves in 30 s, for no gain. With the median of five one-second peaks, 0 and 9. A plain longer peak would keep clients from healthy servers after one failover |
| A server had room up to 250 ms | Found by reading: the pings of a server whose clients are phones take longer than that, so no client would ever have returned. Now 500 ms |

## What remains

- `isolate-zone` later took 2.45, 3.19 and 2.19 s on busy cores. A server that reaches no majority of the oracle's voters now adds 1 s to its delay, since that shows before its feed
  stops: 0.80, 1.42 and 1.07 s. One passing run had 1,000 more reconnects than the server had clients, for an unknown reason.
- With the cluster on 2 cores at six times the load, no server shed a client, but 1,319 clients reconnected, presumably from a server that seemed [silent](silent-servers.md).
  Ten seconds after that overload the p99 delivery was 138 ms, against a bound of 100. At three times the load on 6 cores, and without a region's majority, nobody moved.
- A slow storage node is no reason to move, and delayed single mutations by up to 12 s.

## After stable moves

At 34,000 clients, `slow-cpu-server` took 5.5 s and `slow-link-server` 6.7 s. A log of each plan at scale 0.02 showed five causes:

| Cause | Change |
|---|---|
| On a slow link the frontier lagged 2 to 4 s, but only the link's round trip of 0.5 to 0.7 s counted, so the server seemed barely late | Four round trips count. A target must still show a frontier within 0.2 s |
| A starved server needs 0.2 to 0.5 s for each round of the credit, and a second sample at once after a late one spent that credit | Credit grows with the interval, if two in a row were long. The next sample waits a full interval |
| One goroutine wrote the `move` lines, and shared the CPU quota with all workers: 941 lines took 1.1 s | The pool shares those writes, in the class of heartbeats |
| Clients were picked at random, so most lines went to those that already had one on its way | Those not asked within 2 s come first |
| Each client was asked again every 200 ms: three to five lines for each push | Every 400 ms, and not while its socket has unacknowledged output |

The changes were not run apart, but for the last half row; failover-runs.md has the results. The delay of a starved server also rises in steps, and each step down looks like a recovery, which drops the credit.
Every remedy for that made the model of stable-moves.md overrun its targets. Cells are the highest delay of the other servers in seconds, with one of four slow at a utilization of 0.8 and of 0.9, for three seeds:

| Option | At 0.8 | At 0.9 |
|---|---|---|
| Before, and the chosen changes | 0.7, 0.5, 0.7 | 0.6, 0.5, 0.5 |
| Credit lasts for a second after a departure | 2.0, 2.1, 1.4 | 1.5, 1.7, 1.6 |
| The same with 128 for each departure | 1.6, 0.9, 2.2 | 1.0, 1.7, 1.6 |
| Credit outlasts only an apparent recovery | 1.4, 0.5, 1.9 | 0.6, 0.5, 0.5; it failed the test of common load |
| Credit grows with a single long interval | 0.7, 0.5, 0.7 | 0.6, 0.5, 0.5; it failed that test too, by a little |

**The bound of 2 s is out of reach of `move` lines at this size.** 8,500 of them take about half a second of the whole quota of `slow-cpu-server`, after 1.2 s to become late and two rounds of credit.
On a link of 8 Mbit/s, two packets for each of 11,000 clients take over 4 s. Only silence costs nothing: a shedding server could stop writing, and its clients would leave within 1.3 s as from a paused one.
That was not built, since a client that leaves a silent server takes any target, which is the feedback that stable-moves.md removed.
