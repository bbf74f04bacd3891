# Failover by server leases

## Problem

Clients guessed at the health of servers. A late server had clients probe a random other one and report back, a second balancer compared the
dashboard's reports, and each client had its own estimate of the path, with an allowance of 50 ms for each millisecond above 50. Ten known issues came from that.
A single URL got no second dial, so behind HAProxy a paused server delayed pushes by 3 to 12 s. A noisy probe moved 4,400 sockets during a herd, in which no
server had failed. `chaos` hid part of it: it stopped counting a push when the client left its server.

## Design

- Each server renews a **lease** in storage every second, with its peak delay and its connections, and reads the others'. One `Balancer` turns that view and its own delay into moves.
- A view is a second or two old, and frozen on a server that is cut off, which cannot tell that from an outage of all storage. So the server only names targets, and the client checks the
  target's `hello` before it leaves. The server asks one client per 50 ms, and 32 more for each that has left.
- One **race** of dials serves the first connection, a reconnect, a move, a failback and a silence.

| Option | Verdict |
|---|---|
| Clients obey a `move` without a check | Not built. In an outage of storage every server would send all its clients to the others |
| Servers probe each other | Not built, as in slow-servers.md |
| The delay of regions, admission or resumes moves clients | Removed. It follows the clients. It now only keeps new ones away |

## Faults of the first version

| Fault | Cause | Fix |
|---|---|---|
| After an outage of storage, new pages avoided a server for a minute | The server that recovered last lost a client, and took that for a sign that it was slow | The mark ends when most other leases have expired or report an outage. A first fix looked at their peak delay, which lasts for one renewal; the simulation showed a server that missed it |
| Found by reading: a server that is cut off while its last view shows no timely server never moves a client | The view never changes | An outdated view names all servers |
| Found by reading: on a server with 20 idle phones, each was pinged every 2 s | The measurement of the link picked any connection | It skips leases above 10 s |

The first version had 621 violations in one run of `chaos`, and a later clean run skipped two of its four faults. Their output was not kept, so neither is explained for certain.
The stricter `chaos` reports each delivery that a reconnect makes late, and the runs below have thousands of those and no other kind. `chaos` stops injecting when a fault
or its recovery fails, and says so only among the missed bounds.

## Behind a load balancer

`chaos --preload 1 --scale 0.01 --haproxy ALGORITHM` on 4 cores of a busy machine, one run each. Cells are the worst push, in seconds.

| Change | `isolate-server`, leastconn | `pause-server`, leastconn | `slow-cpu-server`: leastconn; roundrobin; no proxy |
|---|---|---|---|
| First version | 13.0 | 2.9 | |
| A failing server keeps the sockets of departed and refused clients open; clients repeat a dial of a single URL at once | 2.1 | 1.5 | 22.7; -; 2.1 |
| A departure counts when the socket hangs up | | | 10.2; -; 1.4 |
| A server that sheds for lack of CPU accepts nothing; a move behind one URL is urgent | | | 12.2; 2.6; 1.7 |

- `leastconn` sends every dial to the server that clients have just left, until health checks remove it. HAProxy counts a session until the server closes it, so a paused server does not
  attract dials, and a failing one now imitates that. Closing the listener would make proxies retry elsewhere, but in an outage of storage no server would answer `/healthz` or `/metrics`.
- A starved server handled the closes of departed clients 7 s late, and so did not learn that moves worked.
- The last change did not help `leastconn`, and its effect on `roundrobin` by itself was not measured. The documented configuration now uses `roundrobin`.

## Dials that feed themselves

On saturated cores a failover took 5 to 17 s. A profile put 45% of the extra CPU in dials. Counters in the Go client, at scale 0.02 on 4 cores of a busy machine, one run each:

| Change | `isolate-server`: dials for each moved client; needless silences; worst push | `pause-server`: dials for each moved client; worst push |
|---|---|---|
| Before | 6.6; 3,600; 4.8 s | 3.7; 2.7 s |
| The link's delay ends at TCP's acknowledgment; no drain during moves; a busy server needs a timely target | 3.6; 3,100; 2.4 s | 4.9; 4.0 s |
| The client reads once more after its timeout | 2.1; 0; 2.7 s | 4.0; 3.1 s |
| The Go client adds its own scheduling delay to each step of a race | 1.2; 0; 1.7 s | 2.1; 3.9 s |

Wrong guess: that the servers' heartbeats were late. The generator stalled, and its timers fired before it polled the sockets. Its late pongs also made every server report a slow link.
The pushes of `pause-server` did not improve: it ran on three servers' clients, or with other load on those cores, and the resumes alone saturate them.

## Other results

On 4 cores of a busy machine, with real processes:

| Measurement | Result |
|---|---|
| Packets to and from 20 idle TypeScript clients with `maxStalenessMs` 60,000 and a paused one, in 600 s, without TLS | 1,080: 324 for each idle client and hour |
| Stale samples of a client behind a proxy with a round trip of 1 s, in 600 s | 0 of 29,632 |
| 20 TypeScript clients of the last release, when their server is paused; stopped | The next push took 0.93; 0.20 s |
| The demo page, reloaded while storage has no majority, until it is live after the outage | 0.13 to 1.34 s in 24 runs, always back on its first server. A test of this once took over 30 s, which did not recur |
| `chaos --preload 1 --scale 0.01`, all 23 default faults | No violation or missed bound. Worst push: `kill-server` 0.75, `pause-server` 1.85, `isolate-server` 1.21, other minority faults at most 0.55 s |

The runs at scale 0.1 are in failover-runs.md.

## Constants

The count of 74 covered the balancer, the shedder, and the clients' dials, paths, watchdogs and backlogs: 23 in the server, 27 in Go and 24 in TypeScript. Their successors had 44: 15, 12 and 14,
and the 3 bounds of `maxStalenessMs`. Each client has since lost three (the delay of a server with room, the age of a stable connection, and the lower bound of a failback, which is now a fraction of the upper)
and gained one, the gain of its moving average. That makes 40, or 42 with that fraction. **The goal of 37 is missed.** Each of the rest is a separate decision, and writing it as an expression would only hide it.

`--heartbeat-interval` was accepted and ignored. Removing it would stop servers whose unit files have it, for no gain, so it again sets the interval of the clients that ask for no lease.
