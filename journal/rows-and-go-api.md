# Row format and the Go function path

## Problem

A re-run reads about 50 cached rows and encodes them as JSON, five times per commit. The target was 10 us for that in
Go, with a format that TypeScript also reads and that survives schema changes without a rewrite.

## Format

These were compared on paper only.

| Option | Why not |
|---|---|
| JSON text with a table of offsets | A whole row becomes JSON by one copy, but every row repeats its field names, and typed reads parse numbers and unescape strings |
| Fields with ids, as in protobuf | An id per field buys only sparse wide rows |
| One tagged field per column id, in order (chosen) | Reading one field skips those before it |

A tag marks a short string that needs no JSON escape, so converting a stored row only copies it. Decoded strings share
the cache's memory. Arrays and objects are canonical JSON text. A column id is reused only after a deploy has checked
that no row sets it.

Strings in keys end in 0x00, with 0x00 and 0x01 escaped. The more common escape of 0x00 as 0x00 0xff makes one value's
encoding a prefix of another's, and then an equality range is no longer a plain prefix.

A scan is a pull iterator. Its first batch is exactly the expected count, so `take(25)` records the range up to its 25th
row; later batches double. The mutation's own writes are merged at each step, not into the batch, so a write during a loop
discards nothing.

## Measurements

`go test -run '^$' -bench . -cpu 1 .` with `GOGC=400`, on the 32-core development machine at a load average of 90 to 145.
Only the minima say much. `BenchmarkJoin` goes through the real cache, from parsing the arguments to the JSON result.

| Join of 50 rows, 200 alternated samples each | Minimum | Median | Maximum |
|---|---|---|---|
| As first written (kept): 7 allocations, 17 KB | 18.7 us | 32.3 us | 48.5 us |
| With field labels copied as fixed 16-byte blocks | 17.6 us | 30.8 us | 59.7 us |
| With that, and strings checked and copied in one pass | 18.3 us | 31.0 us | 56.4 us |

Neither change rose above the noise, and both were dropped. **The target of 10 us is missed.** The profile is flat:
encoding the result takes 27%, the cache's lookups and read set about 20%, and decoding rows under 10%. Of the 17 KB, 10
are the copy of the result that the caller owns. Not tried: lending that buffer to the scheduler, which would copy only a
changed result, and emitting stored rows directly when the function did not modify them.

| Join of 50,000 rows, 7 alternated runs each | Minimum | Median | Maximum | Allocated |
|---|---|---|---|---|
| Growth by `append` | 78 ms | 105 ms | 138 ms | 100 MB |
| Doubling, and no final copy of a large result (6865a42) | 49 ms | 80 ms | 90 ms | 55 MB |

Reading the clock on each table call would cost about as much as the call. The time limit therefore counts ticks of a
timer, and a read only loads the counter.

## Arguments

A server profile of the dispatch workload at scale 0.1 had 5 s of 80 in the JSON library, parsing arguments. Nearly all
arguments are flat objects of plain strings and numbers, so a small parser takes those and leaves everything else, errors
included, to the library. Two fuzz tests compare the paths. `BenchmarkArguments`, seven fields, three alternated runs at a
load average above 100:

| | Before | After |
|---|---|---|
| Validate and canonicalize | 3.7, 5.7, 5.7 us; 25 allocations | 0.9, 1.8, 1.9 us; 3 allocations |
| A whole run of an empty Go function | 1.3, 2.2, 2.2 us; 2 allocations | 1.0, 1.6, 1.7 us; 3 allocations |

The effect on the whole server was not measured.

## Shapes at ten times the usual size

TypeScript functions through HTTP on `readset dev`, one run each, under the same load.

| Shape | Usual size | About ten times that |
|---|---|---|
| Insert 10,000 and 100,000 rows with an index | 0.16 s | 1.7 s |
| Read and patch as many | 0.21 s | **98 s and a failure** once; otherwise 1.5 to 2.4 s |
| 1,000 and 10,000 dependent gets | 15 ms | 53 ms |
| Scan 50,000 and 490,000 rows, cold / repeated | 0.14 / 0.04 s | 1.2 / 0.46 s |
| The same through an index | 0.32 / 0.29 s | 3.5 / 2.6 s |

The 98 s did not recur in more than ten further runs. The log showed the link to storage down for that whole time, so the first
guess was a quadratic conflict check on the storage node; reading that code found none. The server had also overrun its
own 10 s timeout, which pointed at the client instead. A commit of 100,000 rows can occupy a node for longer than the
link's timeout, the feed then restarts while the locks are held, and the frontier is split at every locked key. Merging
those segments visited all earlier keys for each one. `BenchmarkRestartUnderLargeHold` in `internal/cluster/kvclient` shows it:
25 ms for 1,000 keys and 2.0 s for 10,000, against 2 ms and 19 ms after the fix (4f44dfe). The cause is inferred from that
match, not from a profile of the stall. Such a commit still made the link flap; see [shapes.md](shapes.md).
