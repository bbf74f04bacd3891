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

## What remained

In a live server a run costs 204 to 232 us, against 100 to 160 us in the benchmark: 0.57 to 0.65 cores per district, which
is half of what the goal allows for both tiers. The likely cause is cold CPU caches, since a core runs a function only
every few milliseconds; the machine exposes no hardware counters to confirm it. The profile is flat: of run time, defining
properties is 13%, building rows 12%, the range cache 12%, restoring 9% and the interpreter loop 8%.

## An interpreter in front of the engine's

This design was built (`5363302`, `363068f`) and then removed. By itself it saved a third of a re-run. But it was 700 lines of unsafe code
that repeated the engine's instructions, frames and reference counting. Every release of the engine could have made it return wrong
results silently, and it replaced a maintained library with our own copy of its logic. The other changes of the first table stayed, and
save about 20 us of 165. The later tables, and the floor, include the interpreter.

200,000 different results took 2.3 s on 32 cores, and functions were 78-80% of a server's CPU during such a herd. The profile
of `personalBoard` looked flat by function, but not by cause. Of run time, defining properties was about 20%, and the engine's
interpreter loop with the `alloca`, `defer` and stack slot of each call about 25%.

The engine can resume a frame that it did not create, since generators need that. So `quickjs/interpreter.go` runs the common
instructions on frames of the engine's layout, and hands a frame over at any other instruction, operand or exception. It need not
be complete, and has no error path of its own. An async function returns to it after each `await`. Object literals follow cached
shape transitions, and `Array.prototype.map` calls its callback directly. A property test compares values, stack traces and
reference counts with the engine's on random programs. Of nine bugs that were inserted to check the tests, two survived (a leaked
`this`, and a missing heap check for `{}`), and each got a case.

The speed of a core varied by a factor of two between seconds, and alternating gave no usable order. So all versions ran at the
same time on each of three cores. The figures are us per run on each core; sharing a core's caches raises all of them.

| `personalBoard`, each row with those above | Core 1 | Core 2 | Core 3 | |
|---|---|---|---|---|
| Before | 163 | 154 | 178 | |
| The interpreter | 113 | 98 | 111 | Removed |
| Rows decoded straight into objects, with no second check for ASCII | 106 | 93 | 108 | Kept |
| Block headers written field by field | 110 | 92 | 106 | Dropped |
| JSON names encoded once per shape, and strings checked once | 98 | 90 | 100 | Kept |
| Range conditions as a linked list, and no `Reflect` in the identity | 89 | 79 | 89 | Kept |
| Following a thenable without creating resolving functions | 90 | 83 | 90 | Dropped |

The linked list had been dropped earlier, as a tie. `concat` was 5% of the profile once the interpreter was in.

| Before and after, two versions on a core | Core 1 | Core 2 | Core 3 |
|---|---|---|---|
| `personalBoard` | 222, 116 | 234, 125 | 190, 102 |
| `fleetRoster` | 125, 72 | 233, 146 | 164, 97 |
| `routeView` | 174, 114 | 205, 129 | 154, 100 |
| `recordCheckpoint` | 17, 17 | 24, 24 | 17, 17 |

Live, on three cores that also ran one storage node and the generator, alternately with seeds 1 to 3. The herd is a twelfth of the
full one: `readset-bench hot --results personalized --functions typescript --subscription-servers 1 --storage-nodes 1
--subscribers 16667 --herd-sockets 2500 --warmup 2s --preload 2 --variants single,repeated`. The steady load is `dispatch` at
scale 0.01 on the same nodes, for 10 s. All runs were profiled, and none had a wrong result.

| | Before | After |
|---|---|---|
| Single write: last delivery, ms | 2,498; 2,832; 2,692 | 1,111; 1,731; 1,946 |
| 10 writes a second: median delivery, ms | 1,163; 1,237; 1,040 | 442; 786; 635 |
| 10 writes a second: last delivery, ms | over 2 s; over 2 s; 2,319 | 1,142; over 2 s; 1,419 |
| Steady: cores in functions | 0.43; 0.41; 0.41 | 0.25; 0.25; 0.26 |
| Steady: subscriptions per core | 23,750; 23,278; 23,150 | 28,364; 28,128; 26,625 |

In the run that still missed, the server got 1.76 cores, against 2.1 to 2.25 in the other five. The cause was not established.

Other code, in us with the interpreter off and on, alternated in one VM. The first attempt at this table showed no difference
anywhere: each function began with `""`, an instruction that was missing, and one missing instruction leaves a frame and its
synchronous callees to the engine. That one, `for of`, `++` and assignments as expressions were added after the runs above.

| | Engine | Interpreter |
|---|---|---|
| Recursive Fibonacci | 429 | 421 |
| An arithmetic loop | 521 | 499 |
| `map` of 1,000 with a callback that is handed over at once | 340 | 128 |
| `map` of 1,000 with a spread | 1,396 | 977 |
| `for of` that pushes 1,000 literals | 630 | 258 |
| The same with an `await` of a number in each | 3,841 | 3,257 |

So the gain comes from objects and from callbacks, and the guess that plain calls and dispatch would be faster too was wrong.

The memory of the interpreter's objects is not reused within a run. It therefore stops once a run has allocated 1 MiB, well below
the 4 MiB at which a run draws on the shared budget, and larger runs continue at the engine's speed.

The floor for 200,000 runs on 32 cores is now 0.3 s at the best window of 49 us, and 0.8 s at the 125 us of a contended core.
Of a run, building rows is 13%, restoring the heap 10%, the result 11%, and what the engine still runs, mostly the identity's
proxy and constructors, 5 to 7%. An empty module's snapshot is 167 KB and takes 3 us.

## Limits

- **Time.** Some built-ins never poll the interrupt handler, so a watchdog revokes the arena with `mprotect`, and the fault
  unwinds the run. It samples a flag 20 times per limit, instead of reading the clock around each storage call.
- **Memory.** The allocator unwinds the run rather than returning null, so the engine's out-of-memory paths never run.
  A limit per run is not enough, as many callers of one bad function could exhaust the machine together. Heaps that grow
  by more than 4 MiB therefore draw on one budget, and small runs never notice it.
- **One bundle and one pool per module.** Otherwise a large dependency of one module would slow every restore, and its
  top-level code could change another module's results without changing that module's version.
