# Running TypeScript functions fast

## Problem

A query re-runs whenever a commit touches what it read, so the dispatch workload runs about 2,400 joins of 50 rows per
second and district. The goal of 16,000 subscriptions per core leaves about 150 us for one. Runs must also be isolated: no
state between them, and limits on time and memory. A prototype on `modernc.org/libquickjs` took 193 us, and stopped near
6,600 joins/s per process at a lock in libc. Other pure Go engines had no memory limit or were slower.

## Method

`go test ./internal/server/typescript -bench Dispatch` runs the dispatch app's own functions, on rows in a Go map. The
machine (32 cores, AMD EPYC) was shared, with a load average of 50 to 140, and timings fell into two modes about 1.6x
apart. So the figures are the minimum and median of 75 windows of 200 runs, with the variants alternated three times.
Gaps under 10% between minimums are ties.

## Result, and each choice's own gain

Each row removes one thing from the final design. Times are us per run, minimum / median, JSON result included.

| Variant | `fleetRoster`: 50 gets | `routeView`: 2 scans, 25 gets | `recordCheckpoint`: 1 insert |
|---|---|---|---|
| Final | 99 / 159 | 98 / 151 | 12 / 18 |
| The engine's own async functions and `Promise.all` | 335 / 490 | 203 / 224 | 13 / 19 |
| Rows passed as JSON text | 224 / 378 | 207 / 374 | 12 / 19 |
| Results through `JSON.stringify` | 207 / 347 | 180 / 290 | 13 / 19 |
| libc 1.79.0 | 102 / 159 | 92 / 101 | 11 / 13 |

## The process-wide lock

Every JavaScript call uses `alloca`, which libc 1.79.0 served from `malloc` under one mutex. The candidates were a patch
applied by the release build, more server processes, or WebAssembly. Reading newer releases came first and was enough:
1.82.13 and 1.83.7 have a bump region per thread. libquickjs 0.14.0 asks only for 1.79.0, so `go.mod` raises it. Plain
`go build` gets the gain, and the other options were not tried.

| `routeView` on 8 cores | us per run, minimum / median | Joins/s at the median |
|---|---|---|
| libc 1.79.0 | 64 / 71 | 14,000 |
| libc 1.83.7 | 20 / 24 | 41,000 |

## Promises were the largest cost

The guess was that rows and JSON would dominate. The first profile showed `Promise.all` at 24% and the creation of
promise capabilities at 22% (the two overlap). `Promise.all(rows.map(async (row) => ... await get ...))` makes the engine
create seven function objects per element, most with `name` and `length` properties.

- **Making `await` synchronous** at compile time would remove all of it. Rejected unbuilt: batching cold reads needs real
  suspension, and then the order of side effects would depend on what is cached.
- **Continuations in Go** (chosen). The class table lets us replace how an async function is called. A reaction whose
  handler is an integer names a continuation, so no function object exists. A property test compares the order of events
  with the engine's on random programs, thenables and proxies included. Nothing is freed on this path, so the engine takes
  over once a run has allocated 32 MiB.

The cost is a dependence on ten unexported functions and several struct layouts, all listed in `quickjs/layout.go`.

## Rows: eager, not lazy

The prototype used exotic objects that decode a field on access. Those must imitate a plain object for spread, `freeze`,
`for in` and the rest, and every access leaves the interpreter's fast path. Since a run's heap is thrown away, Go can
write real objects and strings into the arena with a bump pointer instead. Building 50 rows was 14% of `routeView`, which
bounds what laziness could gain, so it was not built. The dispatch queries return projections, so serializing an untouched
row from its stored form would gain nothing there.

## What did not help

| Tried | Before, minimum | After | |
|---|---|---|---|
| Parsing lists of ids in Go (`fleetRoster`) | 115 | 101 | Kept |
| Caching the table of the last name (`fleetRoster`) | 115 | 118 | Dropped |
| Range conditions as a linked list, without `concat` (`routeView`) | 88 | 90 | Dropped |
| Keeping the shapes of object literals in the snapshot (`routeView`) | 85 | 84 | Dropped |
| Profile-guided optimization (`fleetRoster`, `routeView`) | 107, 88 | 103, 91 | Dropped |

- **Restoring only dirty pages.** A module's snapshot is 250 to 300 KB, and the queries dirtied 26 to 38 of its 61 to 74
  pages, because reference counts are scattered. The copy was 9% of run time in a live server, so the most to gain was
  under 5%, before the cost of finding those pages. Not built.
- **One LIFO stack of VMs** instead of `sync.Pool`. In a live cluster at scale 0.01, alternated, a run took 236, 237 and
  248 us against 204, 222 and 232 us. `sync.Pool` stays.

## What remains

In a live server a run costs 204 to 232 us, against 100 to 160 us in the benchmark: 0.57 to 0.65 cores per district, which
is half of what the goal allows for both tiers. The likely cause is cold CPU caches, since a core runs a function only
every few milliseconds; the machine exposes no hardware counters to confirm it. The profile is flat: of run time, defining
properties is 13%, building rows 12%, the range cache 12%, restoring 9% and the interpreter loop 8%.

## Limits

- **Time.** Some built-ins never poll the interrupt handler, so a watchdog revokes the arena with `mprotect`, and the fault
  unwinds the run. It samples a flag 20 times per limit, instead of reading the clock around each storage call.
- **Memory.** The allocator unwinds the run rather than returning null, so the engine's out-of-memory paths never run.
  A limit per run is not enough, as many callers of one bad function could exhaust the machine together. Heaps that grow
  by more than 4 MiB therefore draw on one budget, and small runs never notice it.
- **One bundle and one pool per module.** Otherwise a large dependency of one module would slow every restore, and its
  top-level code could change another module's results without changing that module's version.
