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
| After an outage of storage, new pages avoided a server for a minute | The server that recovered last lost a client, and took that for a sign that it was slow | The mark ends when most other leases have expired or were late too. A failed renewal keeps its peak for the next |
| Found by reading: a server that is cut off while its last view shows no timely server never moves a client | The view never changes | An outdated view names all servers |
| Found by reading: on a server with 20 idle phones, each was pinged every 2 s | The measurement of the link picked any connection | It skips leases above 10 s |

`--heartbeat-interval` was accepted and ignored. Removing it would stop servers whose unit files have it, for no gain, so it again sets the interval of the clients that ask for no lease.
