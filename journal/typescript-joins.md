# Cheaper joins in TypeScript

## Problem

The cost of one run decides the cold resume of 200,000 different results (7 s, against 5) and the capacity with computed queries. `BenchmarkDispatch` had run without a trace, which
no server does. It now traces, and has the computed queries.

A profile of `personalBoard` was flat by function, but two causes were spread over many:

- Each `name: row.field` in a literal was a call of [the hook](typescript-traces.md). Every call enters the engine's interpreter function, with two `defer`s and two allocations on its stack. Those were 7 of about 12 entries for each element of the join.
- `Array.prototype.map` reads and defines each element as a property of any object, and grows its result several times.

## Changes

| Change | How it stays exact |
|---|---|
| One hook call for consecutive members that copy from one variable, with the resulting shape cached for the run | The call has no effect unless every source is an own data property. Otherwise the members' own code runs, with its getters and its error positions |
| `map` of a plain array fills a result of the final length | It applies only while `Array[Symbol.species]` is the original. An element that the callback has removed or redefined is read by the engine |
| The identity's promise is fulfilled directly, and the last table name is cached | Resolving with the identity's proxy only looked up `then` |

The figures are µs a run: the minimum of 60 windows of 400 runs, in each of two series, with the four builds rotating over four busy cores. The medians varied by half between the series, and gave no order.

| Cumulative | `personalBoard` | `fleetRoster` | `routeView` | computed `loadBoard` | computed `routeView` | computed `fleetRoster` |
|---|---|---|---|---|---|---|
| Before | 92, 92 | 106, 93 | 91, 84 | 125, 130 | 101, 94 | 124, 125 |
| Groups of copies | 88, 85 | 91, 95 | 92, 93 | 123, 112 | 97, 99 | 126, 120 |
| `map` | 80, 76 | 78, 90 | 91, 72 | 104, 103 | 86, 84 | 108, 104 |
| Identity and table name | 76, 73 | 86, 83 | 84, 73 | 101, 105 | 80, 88 | 111, 120 |

So a run is 4 to 20% cheaper. The groups gain only where a literal has many members, and the last row only for a function that reads the identity. 1,200,000 generated refreshes, of which 589,541 were patches, had no difference.

**Shared VMs.** Beside a herd, 8% of the servers' CPU created VMs. `sync.Pool` hides an idle VM from the other processors and drops it at the second collection, and a herd causes a collection about every second. Each module now keeps four VMs in a stack. With
`GOMAXPROCS=32` on four cores and 20,000 composed boards, creation fell from 5.2 and 5.4% of a server to 1.9 and 1.9% while the herd arrived, and from 10.1 and 5.8% to 6.6 and 2.6% under claims. It costs an idle server up to four VMs for each module that has run, within the limit for idle VMs.

## On 32 cores

`hot --functions typescript --subscription-servers 3 --preload 1 --warmup 2s`, before the shared VMs. Cells are the last delivery and the bystanders' p99, in ms. The cores waited 78 and 63 s for the host.

| | As committed | With no herd in the bystanders' generator process |
|---|---|---|
| `personalized`: arrival | 88 | 47 |
| `single` | 433; 114 | 481; 44 |
| `claim`, which runs every query | 3,258; 77 | 3,304; 77 |
| `composed`: arrival | 59 | 68 |
| `single` | 415; 65 | 393; 26 |
| `claim` | 657; 65 | 602; 65 |

I had expected the generator to explain the [earlier](first-runs.md) 450 to 1,270 ms of bystanders, and built the second column for that. The first meets the bound too, so the benchmark only gained a column for the generator's lag. The likelier cause is the host:
in a run of the previous build whose cores waited 1,051 s, the arrival took 26 s instead of 5, and bystanders had 1,008 ms. Those earlier runs also restarted the servers before the second herd, which these did not.

One cold resume, with the generator of the second column, had a p99 of 6.5 s and cost 106 s of CPU, against 7.1 and 126 in the last quiet run. Of the servers' 85 s in its first five seconds, functions were 51, writes 8.5, registrations 7 and the Go scheduler 3.6. A restart takes 0.1 s, so the rest is
CPU, of which the generator has a part. 5 s needs a further quarter less in all.

## What did not help

A run in a server takes twice as long as in the benchmark. A restore copies 340 to 450 KB, which is 14% of a run and empties the processor's second-level cache, although a run changes only 13 to 17 KB, in 31 to 42 pages.
Rotating over 48 VMs made `recordCheckpoint` take 70 µs instead of 20, and huge pages for the heap brought that to 53. So I tried both remedies in a live server, which switched among four pools every 250 ms. These are the medians of its two servers, in µs:

| Computed queries at scale 0.02 | `sync.Pool` | With huge pages | One stack | With huge pages |
|---|---|---|---|---|
| `routeView` | 190, 182 | 186, 177 | 194, 186 | 186, 181 |
| `fleetRoster` | 165, 163 | 162, 163 | 168, 168 | 174, 171 |
| `recordCheckpoint` | 84, 83 | 80, 83 | 75, 72 | 73, 69 |

2% is not worth 1.5 MB more for each VM. These were rejected by argument:

| Option | Why not |
|---|---|
| Write-protecting the pages that no run has changed | Go cannot resume after a fault, so the run would have to be repeated. Reference counts touch about half of the pages |
| Not copying the free blocks, a quarter of a snapshot | Each run would then initialize new blocks for every size that it uses |
| One snapshot for all VMs, with relocation | Relocating its pointers costs about what the shared cache lines would save |
| One hook call for members of different variables | A later variable would be read before an earlier getter runs |

## The benchmark of neighbors

`readset-bench neighbor --preload 1 --warmup 3s --duration 20s` had seemed to hang. It starts seven clusters in turn. On four busy cores each gave its report, after 43 to 74 s, and 343 s in all. Six kept
bystanders within 250 ms. `large-commit` had a worst delay of 572 ms while a compiler shared its cores and its steady p99 was 214 ms, and 111 and 127 ms in two later runs.
