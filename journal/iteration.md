# Iterating while writing

## Problem

`for await` was an async generator over pages of 64 rows, so a loop saw its own writes only at a page boundary. Four rows held 10, and a
loop added each to the next and zeroed it: it committed 0,0,0,20 instead of 0,0,0,40. It also yielded rows that it had deleted.
`table.Iterator` was right, and had a model test. The wrong layer above it had none.

`TestIterationMatchesModel` now runs random programs through a model and through real mutations in both languages: loops, two
interleaved iterators, `take`, pages and filters that write, nested, on either index and in either direction. On the old code,
TypeScript failed its first case. Go passed, but had no loop over rows at all, so it got `All`.

## Options

| Option | |
|---|---|
| Keep pages, and drop the page at each write | Not built. A loop that writes would read 64 rows per step, and reach the limit on reads 64 times sooner |
| One host call per row, on a `table.Iterator` (chosen) | The iterator batches the snapshot's entries and merges the writes at each step |
| The same, with `next` a bound host function instead of a method | No gain: 976 to 1,152 us for 1,000 rows against 784 to 1,247, five alternated runs. The profile had put a fifth of the time in that method |

A run never frees an object that Go builds. A promise and a `{value, done}` for each row would be about 350 bytes, more than a small row, so a
loop near the limit of 1,000,000 reads would have run out of memory where the old one did not. The iterator therefore reuses both when their
reference counts show that JavaScript has dropped them, which is always so in `for await`.

## Measurements

`go test ./internal/server/typescript -bench Iteration`: summing one field of rows in memory. Each cell is the range of three alternated
runs, on 4 cores of a shared Xeon.

| Rows | `collect` | `for await` before | `for await` now |
|---|---|---|---|
| 10 | 25 to 29 us | 221 to 244 us | 29 to 38 us |
| 1,000 | 0.57 to 0.65 ms | 14 to 19 ms | 0.98 to 1.12 ms |
| 100,000 | 75 to 81 ms | 1.4 to 1.6 s | 122 to 126 ms |
| 100,000 through an index | 131 to 142 ms | 1.5 to 1.9 s | 191 to 202 ms |

The remaining 0.5 us per row is what the language requires of the engine: a call of `next`, and suspending and resuming the function.

Through HTTP on a local cluster, alternated, the medians are 4.2 and 4.3 ms for 10 rows, 58 and 97 ms for 100,000, and 0.71 and 0.92 s for 990,000.

In Go (`go test -bench Iteration .`, through the cache), `All` takes 12.4 to 13.0 ms for 50,000 rows and `Collect` 16.2 to 17.1 ms.
