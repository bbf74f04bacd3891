# A guard that measures the whole process

## Problem

Each part of a server had a limit, and at `--memory 1GiB` those added up to about 2 GiB. Only the collector held the budget, and it frees only garbage.
`TestMemoryBudget` failed on many cores, and [nobody had profiled it](memory-of-writes.md#measurements).

It passed on four cores (954 MiB), and failed at once on the same cores with `GOMAXPROCS=32`: the pools then have as many workers as on a large machine. Samples and heap profiles of that run:

| Process | Peak MiB | What held the memory |
|---|---|---|
| Server | 1,125 | The heap was at the collector's limit when 16 actions each mapped a string of 12 MiB and copied it. The limit follows mapped memory only every 100 ms, and a lower limit frees nothing by itself |
| Storage | 1,489 | 424 MiB of replies to reads, which 64 workers had left in the outbox for one task to send. A reader repeats a read after 200 ms, and each repetition made another reply |
| Storage, once the workers sent those | 1,075 | Up to 176 MiB in the queue of one connection, whose limit is 64 MiB: it was one buffer that `append` copied. Three copies of a reply of 1 MiB in each worker |

## Options

| Option | Result |
|---|---|
| Limits whose sum fits | Not built. One run may have a heap of 512 MiB, and clients need 256 MiB to read the largest message. The limits of one run would depend on the server |
| One ledger that all parts charge | Not built. Their charges are estimates of up to five times the truth, and miss idle VMs, copies out of a VM and whatever a Go function allocates |
| **Measure, and reserve against the measurement** | Chosen. The parts keep their limits, which divide memory fairly; the guard bounds the sum |

## Design

The *held* bytes are the resident bytes without garbage and free pages. The thresholds derive from the collector's margin, a tenth of the budget and at least 160 MiB:

| Held bytes above | At 1 GiB | What happens |
|---|---|---|
| The budget less two margins | 704 MiB | The row cache or the block cache shrinks, down to an eighth, and grows again later |
| Less one and a half | 784 MiB | A reservation waits for two collections, at most 3 s, and is then refused. Requests above 256 KiB are refused. Storage sends replies of 64 KiB, and drops large frames behind a backlog |
| Less one, the collector's limit | 864 MiB | Small TypeScript heaps are refused too, beyond an eighth of their part |

A reservation subtracts from an atomic allowance that each measurement renews, so it needs no release, and takes no lock far from the budget.
A TypeScript heap, a large copy out of it, the rows of a run and the body of a `fetch` reserve. An allocation that becomes resident at once also lowers the collector's limit
first, and has the free pages returned if they are in its way.

Storage needs no reservations. A worker sends a reply above 64 KiB itself, the reads that run divide a 64th of the budget without the cache among their replies, and the backlog of a connection is a list of buffers.

## Measurements

Every run of `make test-memory`, on four cores of a machine at a load of 65 to 130. The figures are the kernel's peaks of resident MiB; no run had a hard limit, so the page cache and socket buffers that a
control group also counts are not in them. A limit of 1.1 times the budget is 1,126 MiB.

| Three stores | Server | Server in the test of large allocations | Mutations: committed, `overloaded`, other | Queries: answered, `overloaded`, `unavailable` |
|---|---|---|---|---|
| 861, 872, 900 | 897 | 953 | 19, 685, 0 | 14, 90, 1 |
| 863, 866, 909 | 914 | 903 | 15, 537, 0 | 15, 80, 0 |
| 876, 894, 866 | 908 | 903 | 20, 513, 0 | 15, 62, 5 |
| 874, 862, 908 | 907 | 902 | 16, 752, 4 | 8, 110, 1 |
| 900, 901, 863 | 921 | 950 | 15, 680, 3 | 8, 89, 9 |
| 878, 931, 873 | 908 | 903 | 24, 641, 2 | 8, 97, 1 |

All bulk jobs succeeded. Over half of the actions ran and then got `outcome_unknown`, since their replies of 12 MiB exceeded the share of their one caller. There is no run on 32 real cores.

## Allocations that grow with input

Peak MiB of a server with `--memory 1GiB` and a full cache, with 32 processors on four busy cores, in one run each. These are cases of `TestMemoryBudgetHoldsForLargeAllocations`.

| Concurrent calls | Before | After |
|---|---|---|
| 2 queries and 2 actions with heaps of 400 MiB | 1,373 | 903 |
| 2 results of one string of 400 MiB | 1,170 | 702 |
| 4 results of 100 MiB of control characters | 5,926 | 745 |
| 32 results of 60 MiB from a heap of 1 MiB | 2,053 | 848 |
| 2 inserts of a string of 400 MiB | 1,156 | 658 |
| 8 actions that pass 60 MiB to a query | 1,266 | 942 |
| 32 fetches of 15 MiB beside 32 heaps of 400 MiB | 1,488 | 902 |

These stayed within the budget with the guard, and were not measured without it:

| Load | Largest store | Server |
|---|---|---|
| 400 MB of writes beside 16 unread change streams and a paused follower; then its catch-up | 871 | 842 |
| 8 imports of rows of 1.9 MB | 887 | 862 |
| 8 exports | 974 | 860 |
| 200 requests of 4 MB to a route that answers with 15 MiB | 832 | 909 |
| A deploy of 55 modules that each import a package of 3 MB, and their calls | 325 | 944 |

## Failed attempts

- **Checking only the held bytes for the Go heap.** 32 results of 60 MiB reached 1,084 MiB. Garbage was still resident, and the runtime neither assists nor returns pages while its CPU limiter is on. Such allocations now count against the resident bytes, until they are made.
- **Refusing every run at the limit.** Of 32 queries with heaps of 400 MiB, none finished within 10 s, since each retry displaced the others. The first run that is refused now waits for a second while the others end, and 7 finished.
- **Treating the load of a bundle like any run.** That deploy was accepted, and then its functions did not load: the deploy kept the code that it had checked, beside the copy that serves. It now drops that code
  (`TestDeployHoldsOneCopyOfItsCode`). A bundle is decoded as a stream, and a load waits for memory, apart from the parts of runs.
- **Relying on the smaller block cache in storage.** Its blocks are small, so up to 140 MiB of what it gave up stayed in partly used spans, which a large buffer cannot use.

## Cost

- A function that needs more than the budget leaves gets `overloaded` each time, where it took the process beyond `--memory`.
- An action whose heap cannot grow waits 5 s, and then fails; it failed at once. One action at a time may exceed the part of their heaps, or all would wait for each other.
- A process that is above 80% of its budget has a smaller cache. The cost in throughput was not measured.
- A bundle that does not fit beside the active one is refused at its deploy. [Replaced bundles are unloaded first](bugs/replaced-bundles-stay-in-memory.md).
- What a Go function allocates is measured, so that other work yields to it, but it cannot be refused.
