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
