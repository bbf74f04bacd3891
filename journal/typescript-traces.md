# Traces of TypeScript queries

## Problem

A TypeScript re-run of the dispatch app costs about 150 µs, and in over 90% of them the changed fields are only copied into the result. The patcher can
update such a result if it knows which fields the run looked at, and where it copied the others. Apps must not have to change, and one missed read is a wrong answer.

## Design

A field of a row is an auto-init property of the engine, the mechanism behind lazy prototypes and built-ins. Its slot holds an id and no value, so a path of the engine that skipped the
hook would return garbage, which tests see, instead of the right value unnoticed. The hook marks the column. The compiler turns `name: source.name` and `...source` in a literal into a call that copies the
slot, and the encoder of the result writes a slot that is still lazy as a hole. For `?.` and `??`, a placeholder stays on the operand stack, but only where the bytecode shows that a literal consumes it.

| Option | Why not |
|---|---|
| Proxies or getters | Apps can tell them from plain rows, and a copy is a read |
| Real values with a mark in each instruction that uses one | Built-ins read properties without an instruction |
| Placeholders in variables, which would cover destructuring | Every instruction that reads a variable would need a check |
| Rewriting literals in the bundler | Deployed bundles would not gain |

Only the chosen design was built.

## Measured

`readset-bench dispatch --functions typescript --scale 0.02 --preload 1 --duration 8s`, everything on 4 cores of a busy machine, alternating, at 1,000 commits/s. Cores of the servers:

| Queries | Without traces | With traces |
|---|---|---|
| `copied`: 4.3 patches and 0.3 runs for each commit, instead of 4.5 runs | 1.83, 1.71, 1.76 | 1.08, 1.00, 1.04 |
| `computed`: no patches | 2.12, 1.78, 2.05 | 2.21, 1.88, 1.84 |

A test shared the cores during the `computed` runs, and the third run without traces fell behind. Its other two pairs give a cost of about 5%. So does `BenchmarkDispatch`, with 0 to 8%, when both binaries
share one core at the same time. With `copied`, storage rose from 0.98 to 1.23 cores, probably since its batches shrink when CPU is free.

`go test ./internal/server/typescript -run GeneratedPatchesEqual -patch-seeds 400` compared 2,400,000 refreshes of 40,000 generated queries with untraced runs. 1,172,209 were patches, of which 56,333
changed the result, and none differed. A missed read of any column that the test writes fails its first seed. With every patch checked, a `dispatch` run and a `chaos` round at scale 0.01 had no violation.

## What went wrong

- The first version found its hook as a property of a number, as the bigint correction did. That lookup takes the engine's slow path. A global under a private symbol saved about 3% of a run, and a fifth of a loop in a module with bigints.
- Loading a property gives its object a private shape, which would defeat the encoder's cache of layouts. The encoder compares shapes by content.
- Copies of an array or object field must be the same object, so it is parsed once for all copies, and never becomes a hole.
- The rewritten literals are in untraced runs too, so that comparison cannot check them. The same generator therefore also runs against Node.js. Reading the engine's spread showed that it ignored a string, which the hook corrects.
