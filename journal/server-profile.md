# The server's profile after patching

## Question

Servers took 840 µs for each commit, against a floor of 310. Where is the rest?

## Profile

`perf` with kernel stacks, `dispatch --scale 0.04` with 3 servers, 3 storage nodes and the generator on 4 cores of a busy Intel machine. Figures are µs of all servers for each commit, from one run each.
The same build varied by about 10% between runs, so only the rows, and not the totals, show a small change.

| Part | Before | After the changes below |
|---|---|---|
| Writes to clients, in the kernel: 11.6 pushes, 5.1 heartbeats and a reply | 153 | 146 |
| Encoding updates and renewing leases | 36 | 14 |
| Patches, runs and delivery | 118 | 108 |
| Feed, and messages to and from storage | 139 | 123 |
| Reading and running the mutation | 72 | 70 |
| The Go scheduler | 60 | 23 |
| The runtime's monitor thread | 13 | 25 |
| All | 679 | 592 |

Over half of a write is the receiving side of loopback. Beside the kernel, no function takes more than 15 µs, and most stall on memory. A cold subscription is as flat: about 170 µs on its server and 70 in storage.
TypeScript adds about 150: 35 of them restore the heap, and 12 parse arguments. The load generator takes 440, also without a peak.

## Changes

| Change | By itself |
|---|---|
| [Processors that follow the idle cores](processor-count.md), now off by default and on in the profile above | 636 and 672 to 592 and 613, in alternating periods of one run |
| A renewal skips the visit to each subscription. The scheduler keeps one number for each connection, the last sweep that held any of its subscriptions | `renew` took 19; encoding and renewing fell by 22 |
| Liveness checks prefetch the next connections, and share one reading of the clock | The check's own time fell from 8.8 to 2.0; the clock took 3.1 |
| After 64 patches of a function in a row have failed, one in 16 is tried | Failed patches took 17 of 711 with computed queries. Not measured afterwards |
| The Go client reads its socket without a `MultiReader` | That took 9 of the generator's 440. Not measured afterwards |

## Not built, or not kept

| Option | Result |
|---|---|
| With one processor, sleep for the rest of a 2 ms round when the queue is empty; 500 µs of timer slack for the monitor thread; turns of 250 µs for herds | Together, with TypeScript at scale 0.13 on 8 cores, two periods each: claim p50 23 against 34 ms, p99 163 and 90 against 137 and 278 ms, and 1,054 against 1,105 µs for both tiers. Promising, but too few periods, and it must not apply while a core is idle |
| Move the receiving side of loopback to the generator's cores with receive packet steering | It would change the method, and not the product |
| Cached rows in large blocks, to spare the collector half of its objects | The collector takes 17 µs, and blocks need compaction |
| Hash the pages of a TypeScript heap, and restore only those that differ | Half of them are dirty, so it saves about a quarter of the memory traffic |

## What went wrong

Alternating settings within one long run saves the minute that each run takes to load and connect. But a period that overloads the cluster spoils all later ones, since clients then move and dial, and two such experiments gave no latency at all.
