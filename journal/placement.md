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

Left as it is: a move passes through four voters, two of which share a zone. Losing that zone in that moment stops the region
until the zone returns. Joint consensus would close the gap. Balance also weighs regions by count and write rate, not by size.
