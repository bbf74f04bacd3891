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

A link is still given up after 300 ms. Not tried: aligning the idle rounds of all nodes, so that their probes share wake-ups.
