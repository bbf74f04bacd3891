# Large runs and large bundles

## Runs

Two problems were reported on tables of 500,000 rows. A `for await` sum that kept nothing exceeded the 512 MiB of a run. A subscribed query that
collected and returned all rows burdened the whole server before and after its limit error.

Go kept a reference to each row, field and promise that it created, and the arena never reused such blocks. It now hands the references over
once the heap has grown by 512 KiB; below that, the next restore is cheaper than freeing. The limit error was a result like any other,
so its read set was registered, and each write to the table repeated the run. After large reads it now voids the run, which the scheduler retries with a backoff.
The Go encoder built the whole text before its size was checked, and now stops at the limit.

One run each: three storage nodes and one server on 4 shared cores, a cold cache, rows of about 200 bytes, one subscriber and about 40 writes a second to the table, for 14 s.

| TypeScript query | First answer | Peak memory of the server | Server CPU |
|---|---|---|---|
| `for await` sum, before; after | 1.7 s; 1.6 s | 484 MiB; 271 MiB | 9.9 s; 8.4 s |
| Return all rows, before; after | 1.2 s; 1.2 s | 1,085 MiB; 948 MiB | 8.8 s; 3.8 s |
| The same through a secondary index | 6.6 s; 6.4 s | 1,585 MiB; 1,292 MiB | 8.6 s; 7.4 s |

The reported 24 s until the error did not occur on this setup. `TestOversizedResultCostsOnlyItsCaller` repeats the last two rows: on 8 idle cores, 1.2 and 6.7 s, while no other query took over 29 ms.
The secondary index costs 11 µs more for each row, which it reads by its key.

Rejected:

- **Limit one `collect` to the size of a result.** It would end the run at about 300,000 rows, but also a query that collects and then reduces, which works today. Until a function returns, nothing shows that it cannot succeed.
- **Keep large first runs out of the cache.** A large query that succeeds would then be cold in its first re-run too.

## Bundles

Each module is bundled with its imports, so 19 modules that imported a library of 1 MB exceeded the 24 MiB of a bundle. A bundle above 4 MiB is now compressed with a
window of 32 MiB: 25 such modules take less than one copy of the library. A server still compiles each module by itself.

esbuild's code splitting would share that work too. It was not built, because it runs shared chunks before the rest of a module's imports, which changes the meaning of
`import "./setup"; import "library"`, and because a function's version would then depend on what other modules use.
