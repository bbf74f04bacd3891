# With cgo, a storage node exceeds its memory budget

- **Found:** `TestMemoryBudget` failed on few cores of a busy machine, with one store at 1,151 and 1,181 MiB of 1,024. It had passed on 8 idle cores.
- **Cause:** `go test` and a plain `go build` use cgo wherever a C compiler is installed, and Pebble then takes its block cache from `malloc`. glibc reuses a freed block only within its arena, and blocks that stay cached keep it from returning the rest.
  In a further run, a store with a cache of 512 MiB had up to 899 MiB outside the Go runtime, against about 30 without cgo. The collector's limit subtracts that, but no collection frees it.
- **Control:** In the test below, four threads fill a cache of 96 MiB in turn, which adds 371 MiB. With one arena, the excess is gone.
- **Wrong guess:** That cgo explained all of it, after the first run without cgo had passed. See below.
- **Fix:** A constructor in package `engine` limits glibc to one arena, before the first thread starts. All calls of `malloc` in such a binary then share a lock; that cost was not measured. Releases have no cgo.
- **Test:** `TestBlockCacheKeepsItsSizeWithCgo`, which was an expected failure.

## Without cgo

Peak MiB of `TestMemoryBudget` on 3 cores, which compilers and other tests shared, on a machine with a load average of 60 or more:

| Build | Three stores | Server |
|---|---|---|
| cgo, stopped after the import | 984, **1,066**, 677 | 793 |
| No cgo | 893, 1,009, 989 | 918 |
| No cgo | 1,010, **1,030**, 892 | 923 |
| No cgo | 995, **1,041**, 837 | 919 |

Each run's highest peak came during the import. The collector's limit is [soft](../memory-budget.md#cost), and its margin is a tenth of the budget. A collection that waits for CPU probably lets the writes overrun that margin; this was not traced.

That guess was mostly wrong: a later trace showed live data at the collector's limit. A small node now takes checkpoints earlier and keeps fewer recent commits (`TestSmallNodeKeepsFewerRecentWrites`), and the margin is at least
160 MiB (`TestSmallBudgetHasALargerMargin`). Its peak was then 880 MiB; [the memory of writes](../memory-of-writes.md#measurements) has the runs.
