# Patching results

## Problem

Servers took two thirds of the CPU. In 91% of the dispatch workload's re-runs, the changed fields were only copied into the result.

## Design

A run leaves a trace: for each row that it read, the columns that it looked at, and the holes of the result that copy a column. The patcher repeats the affected reads in the cache
at the old and the new label, compares the rows by position, and fills the holes. A read that the trace does not describe must be unchanged, so anything unknown runs again.

| Question | Chosen | Rejected, by argument |
|---|---|---|
| Which keys have changed? | A 64-bit filter in the query's cell, set before the frontier is published. A reset fills it, which only costs more comparisons | A list of up to four keys. The keys of a herd reach its queries after the frontier, and a fifth key would force a run |
| What were the old values? | The cache's version at the old label | A digest of each row in the trace: 8 bytes and a hash for every row of every run |
| How is a row identified? | By the index of its span in the read set | By its key, which the read set already holds |
| The newest row of a range | Rows are compared by position, unless a cursor or a later batch used their keys. The read set keeps its wider range | A special case for one row |
| How does Go report a look? | `readset.Field[T]`, which carries its origin. Every other field counts as looked at | |

## Evidence

| Check | Result |
|---|---|
| `go test . -run TestPatchesEqualRuns -patch-seeds 1100`: generated Go queries | 1,086,318 patches compared with a run, none different |
| `dispatch`, and `chaos` with three storage faults, under `READSET_PATCH_CHECK_INTERVAL=1` | No mismatch; 4.8 patches and 0.5 re-runs for each commit |
| The simulation, whose checker sees the patches uncorrected | It catches two deliberate bugs in the changed keys, at seeds 1 and 3 |
| After [first runs began to load their misses](first-runs.md): `dispatch`, and `chaos` with four storage faults and a killed server, in both languages, every patch checked | No mismatch and no wrong result. With TypeScript on overloaded cores, 290 updates were late after the server's kill |
| The generated cases again: 1,200,000 TypeScript refreshes with 588,027 patches, 130,699 patches through subqueries, and 118,556 Go patches | No difference |

`dispatch --scale 0.02` with Go functions, three alternating runs on four cores of a busy machine: the servers used 0.97, 0.94 and 0.89 cores without patching, and 0.92, 0.89 and 0.79 with it.
The pushes of those runs varied by a third, so that gain is rough. A herd of 70,000 on a quiet machine took 22 to 24 µs a subscriber when it was patched, and 73 to 79 µs for a claim, which runs.
Its last delivery fell from between 625 and 678 ms to between 303 and 334 ms.

## What failed

- A `Field` was not accepted as a key, which only the real app showed.
- An independent test found one query with two answers. `omitzero` on a struct uses reflection, which saw the origin of a traced `Field`. Such tags are now refused, and an untraced origin is not zero either.
- A function that looks at the changing fields paid for a failed patch before each run. Such a function is now [only probed](server-profile.md).

## Cost

A `Field` has 40 more bytes, and each traced query keeps its trace. A Go run that [inspects a `Field` through reflection](bugs/reflection-saw-origin-of-field.md) is not patched.
