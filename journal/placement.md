# Placement

## Problem

Regions must be repaired, spread over zones and balanced without oscillation. Each store should share regions
with about six others, so that traffic between stores does not grow with the cluster. The planner's state is
lost whenever the system region changes its leader.

## Options

| Option | Why not |
|---|---|
| Choose each replica's store by load alone | Every store ends up a peer of every other. |
| Fixed windows on a ring of stores, interleaved by zone | One new store shifts the interleaving, and most regions would move. |
| Copysets derived from the reported regions | Chosen. |

The first two were rejected on paper. In the chosen design, a store in fewer than three copysets is offered
empty ones, and regions move between copysets when that lowers the sum of squared loads by a margin. A larger
margin admits an extra copyset, and one whose members all have enough others is emptied.

## Numbers

From the model test, which plans every 300 ms and finishes an operation in the following interval. Every region
starts with one replica on one store.

| Cluster | Last operation after | Copies | Mean peers |
|---|---|---|---|
| 6 stores, 800 regions, 3 zones | 7.5 s | 1,992 | 3.3 |
| 60 stores, 8,000 regions, 3 zones | 75 s | 45,426 | 6.0 |

The second needs about 24,000 copies at best. Repair first copies each region beside its only replica, and
balance then moves it again. That start does not occur in practice, since a cluster forms before it splits.

Replacing all 30 stores of a cluster with 1,500 regions, one by one, cost 13,027 copies against a minimum of
4,500, and left 6 to 9 peers per store. This is the price of copysets: a whole copyset is repaired onto one
store, and balance evens that out afterwards.

The margin for an extra copyset is a trade-off. At 4 times the usual margin, 9 stores with five replicas
stayed 18% out of balance. At 2.5 they balanced, but the replacement above cost 16,490 copies and left up to 12
peers. It is now 12 divided by the replication factor.

One plan for 8,000 regions on 60 stores took 6.4 ms on a busy shared machine (`BenchmarkPlanFleet`).

## A later review

The first two defects were reproduced in the model before they were fixed; the third was found by reading.

| Defect | Change |
|---|---|
| With one dead and one decommissioning voter and a single spare store, the lower store id stayed. That could be the dead one, which left two live replicas for good | Dead voters are replaced first |
| Placement knew nothing of free space. In the model, the repair of one store raised a full store's replicas from 61 to 80 in one step | A store with under 2 GiB free, or a tenth of a small disk, receives none. It may still lead |
| `node drain` reported success while another voter was down, so stopping the node lost the majority | It also waits until no region needs the node |

Left as it is: balance weighs regions by count and write rate, not by size.

## Hot tails

A stream of sequential inserts has no dividing key, so its region split by size only and held 256 to 512 MiB. Two streams split only
if the previous window's median happened to fall between them.

| Rule for splitting off the tail | Verdict |
|---|---|
| Whenever it is hot | A region every 10 s, for ever |
| Only when placement wants to move it | Balance seldom moves the heaviest region; it moves the others |
| When the region's size reaches an eighth of the limit | Overwritten versions and deleted rows would count, and leave empty regions |
| When the live rows on one side reach an eighth of the limit | Chosen: at most four times the regions of splits by size |

Only the last was built. It reads at the window's start, so the boundaries enclose the whole gap that a stream fills, in either
direction. A split gave each part an equal share of the size and no write rate, so placement took the tail for large and cold. Parts
are now measured, and inherit their share of the sampled commits.

Splits at a dividing key had no bound: the consumer of a queue follows its producer into each new region. No cheap test was found that
tells this from two streams, so a node stops at 2,000 small replicas.

The guess that balance by load would spread the parts was wrong. Loads are even with all hot regions on a few stores and all cold ones on
the others, so hot regions now get a pass of their own. In the model with 120 regions and one zone, on the busiest store:

| Stores, hot regions | Hot leaders, replicas before | After | Copies before | After |
|---|---|---|---|---|
| 3, 3 | 2, 3 | 1, 3 | 0 | 0 |
| 6, 6 | 2, 6 | 1, 3 | 172 | 371 |
| 6, 30 | 8, 23 | 6, 16 | 124 | 239 |

With five real storage nodes at default limits on two cores, a throwaway client appended 3,000 rows a second to each of three ranges of
78 MiB in one region:

| | Three leaders after | Hot regions at 50 s | Slowest commit |
|---|---|---|---|
| Before | 40 s | 138, 78, 78 MiB | 284 ms |
| Only the snapshot fix below | 30 s | 137, 78, 78 MiB | 652 ms |
| No hot region is copied for 12 s after a split | 15 s | 16, 17, 18 MiB | 307 ms |
| Only a large one waits (chosen) | 15 s | 16, 17, 18 MiB | 383 ms |

These are single runs, sampled every 5 s. A region cannot split while it is copied, hence the wait. When small ones waited too, balance
moved the cold regions instead, one of them twice.

## Slow repair

The guess was one lost step that waits for a timeout. There were three causes.

| Cause | Found by | Before | After |
|---|---|---|---|
| A store accepts eight snapshots. A refused one had already spent a chunk of the sender's rate, and its retry went first, so accepted ones starved and timed out | Reading; 60 regions in virtual time | Unfinished after 300 s, having sent 39 times the data | 11.6 s, 1.02 times |
| At a very low rate, a transfer waited longer for its turn than the recipient's timeout | Reading; virtual time | Unfinished after 300 s | 99 s, 1.02 times the data |
| A store gets work until it has been silent for 2 s. An operation that waited for it held back the region's repair for 12 s | A trace of `chaos --faults empty-disk`, in which 12 of 49 regions stalled for that long; then reproduced in virtual time | 10 s until the operation ends | At most 2 s |

The first grows with the number of regions and with slow commits, and so fits the replacement that took 117 s. That run was not repeated.

`chaos --scale 0.01 --faults empty-disk,old-disk` saturates two cores (steady delivery p99 of 290 to 680 ms), so these are rough:

| | Seconds to full replication | Worst push delay | Longest mutation outage |
|---|---|---|---|
| Before | 13.1, 6.4, 3.1, 3.1 | 1.01 s | 1.35 s |
| The snapshot fixes alone | 13.7, 15.5, 5.9, and 13.0 beside a compiler | 0.64 s, and 1.24 s | 0.92 s, and 2.61 s |
| All three, 25 minutes later | 4.9, 5.9, 6.4, 2.6 | 1.52 s | 3.23 s |

The outage of 3.23 s missed its bound of 3 s, while the generator lagged by 0.9 s. The two runs without these fixes that alternated with the
last row had outages of up to 4.46 s, and one had 199 late pushes, but their build had an unrelated defect that reran every query. So the
effect on pushes was not isolated. A last run, at `15ddfdf` and also with `split-and-move` and `decommission`, missed no bound. Its disks
took 10.4 and 3.3 s; the first was not traced.

Balance also takes part of the rate during a repair: 41 moves beside 29 repairs in one trace. Deferring it was not tried.

## Four voters

Two of four voters share a zone, so losing that zone stops the region until one of them returns. Removing first would leave two voters, which
survive no failure. Joint consensus closes the gap, but changes every quorum count outside Raft, and was not built. Instead, a move now does
its waiting before the first promotion. Time with four voters, on the simulated network:

| What moves | Before | After |
|---|---|---|
| A follower | 0.5 ms | At most 2.5 ms in every row |
| The leader of a region with recent commits | 513 ms | |
| Two followers, one copied a second later | 1,013 ms: as long as the slower copy | |
