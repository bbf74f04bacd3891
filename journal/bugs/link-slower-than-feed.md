# A server whose link is slower than the feed does not catch up

**Found by** the investigation of [a missing first result](../first-result-timeout.md), which left it open.

**Cause.** Every server gets the keys of every commit. Only a filtered feed would let it follow on a slower link, and that is a new protocol.

**What its clients see.** `chaos --preload 1 --scale 0.01 --slow-link 0.2` on four shared cores, one run each. The link also carries the clients' traffic. Neither run had a violation.

| Servers and faults | Worst push | Afterwards |
|---|---|---|
| 3, `slow-link-server` for 60 s | 6.7 s | Its clients had moved after 6 s, and no later push took over 0.7 s |
| 2, `slow-link-server` for 30 s, then `kill-server` | 22 s | The server had caught up: 4 s after its link returned, the other was killed, and it pushed to all clients within 0.5 s |

The defect that kept a server behind on a link that is fast enough has not returned: `congested-feed` passed 100 seeds. The runs at the fleet's size that first showed it were not repeated.

**Open.** Pushes are late until the clients have moved, beyond 5 s on so slow a link, and for good if every server has one. That is the known issue of a [slow server](slow-server-keeps-clients.md).
