# Design review

A model that wrote none of the code reviewed it once the system was complete. It used the product from the docs alone,
outside the checkout; ran the tests in fresh clones; and checked the package graph, names, repeated logic and dead code
with tools, reading the code where they pointed. It did not read every file, and it is no check of the protocols' safety.

## As a user

Tried: every command, `cluster.json` and a restart of all nodes by their `command`, a backup restored into a cluster with
node TLS, `curl` with `Last-Event-ID`, and malformed or mistyped requests, WebSocket lines, table calls and files.

| Finding | Change |
|---|---|
| A function that returned `ctx.db.query(...)` without `collect()` sent the JSON of the query's internal selection as its result | It throws, and names the missing call |
| `db.get(id)` without a table said that the schema has no table with the id's name | The error shows `db.get(table, key)` |
| A `requestId` dated 1970 ran. A region raises its request floor only when it has garbage, so an idle one accepts any age. At-most-once held, but the answer depended on the load | The gateway refuses ids older than 24 hours. The protocol page now states the hour for which ids last |
| No `--version`; "accepts 1 arg(s)" did not say which; a locked store said "resource temporarily unavailable"; a wrong admin token read like a missing one | Each says what is wrong |
| `go build ./cmd/readset` links the C library dynamically where a C compiler is installed, through `net` and Pebble | `make build` sets `CGO_ENABLED=0` and is static. Forcing the plain build would need a cgo file of our own and a static C library on the user's machine |

The age check was first meant for the mutation executor, beside the check for ids from the future. That would have
weakened a test: the simulation's `expired-requests` steps all clocks by 1,000 hours, so the executor would have refused
the ids before storage saw them.

Large requests, in milliseconds, on 3 storage nodes and 2 servers. They are single runs on a 32-core machine at a load
average above 100, so they show only that no path is out of proportion. Rows have about 100 bytes and one index.

| | TypeScript, HTTP | TypeScript, WebSocket | Go, HTTP | Go, WebSocket |
|---|---|---|---|---|
| Write a 1 MiB row | 277 | 162 | 283 | 101 |
| Insert 10,000 rows (range of 5) | 429-960 | 401-1,221 | 204-575 | 172-315 |
| Read and patch 10,000 rows | 437 | 244 | 209 | 261 |
| Read 50,000 rows by primary key | 398 | 623 | 247 | 212 |
| Read 50,000 rows by index, cold cache | 1,649 | 1,972 | 1,133 | 895 |
| Push of a one-row change in that result (range of 3; a delta of at most 100 bytes) | | 159-295 | | 79-186 |

## Tests

Two races could fail the start of a local cluster, in tests and for users. Neither had appeared in a run; both were found
by reading, and `TestReservedAddressesAreDistinctAndFreeWhileOthersFork` now covers them.

- Each cluster drew its ports at random from 22,000, and its nodes bound them later. With 19 parallel tests, two could
  draw the same one. A port is now reserved by a UDP socket, which other processes see too.
- The check for a free port listened and closed. A child that another goroutine had forked held the socket until its
  `exec`, so the next check failed. Without the fix, a `shutdown` before the close, the new test fails 40 runs of 40.

The property tests drew random seeds, so two runs of a commit could differ; `make` now sets one. They also passed 1,500
random cases each. `make test` failed without Chromium, and skipped the S3 test even in CI. The race detector, on the 16
packages with the most concurrency, found one race, in a test's own counter.

## Structure

| Check | Result |
|---|---|
| Imports | They point one way: nothing in `internal/storage` imports a server package, and no server package imports a storage package directly |
| File length | The longest written file has about 400 lines |
| Dead code | `deadcode -test` finds none. Without `-test` it lists only the public API, the simulation and test support |
| Repeated logic | Three conversions of an error for clients, two pairs of error constructors and two limits on a group's size are now one each |
| Names | `victim`, `aftermath`, `obstacle`, `lingering`, `judge` and `isWanted` were replaced. Log keys mixed two cases; they are now snake_case |

Left as it is:

- Several packages have their own six-line "marshal or panic" or "sleep until canceled". A package of utilities would cost
  more than they do.
- The benchmark's model repeats the dispatch app's logic on purpose: a checker that shared it would share its bugs.
- `internal/storage` is one large package around the node's event loop. Its parts share the loop's state, and what does
  not need that state already has its own package.
- The Go client imports `internal/server/function` for the error codes, and the demo imports `internal/tools/bench/workload`
  for its data. Both cross the layout, but neither package has dependencies beyond `internal/cluster/kv`.
- The TypeScript client allows 64 members in a group and the server 256. Pagination merges pages at that size, since each
  new page subscribes to the whole group again.

## Second review

Another model that wrote none of the code repeated the checks after the work on speed.

As a user, in a fresh clone: the demo, the tutorial in both languages with the npm package installed from git, each command of
`docs/cli.md`, and a backup to a directory, restored into hand-started nodes with TLS. S3 was not tried. Every command worked.

| Finding | Change |
|---|---|
| `run` said that no server is running, beside a `server` whose admin token was in the environment. Only a server with a token file is recorded | The error and the page state the condition |
| The help of `--heartbeat-interval` said that a client waits twice the interval; it waits 0.3 s longer than it | Corrected |

| Check | Result |
|---|---|
| Imports | Still one way. `kvclient` uses `storage/oracle` and now `storage/txn`, which depend only on `kv` and `wire` |
| Length | The longest written file has 427 lines, and no function outside tests has more than 75 |
| Dead code | `deadcode -test` finds none. Without `-test` it showed `mvcc.Read`: the property tests checked it, while nodes call `ReadAll`. It is gone, and they check `ReadAll` |
| Repeated logic | The client's own transaction id type is now `txn.ID`; three pairs of `SetApplied` and `SaveApplied` are `SaveAppliedAt`; `repeatCommitIndex` visits the followers once. The runs of lines that files still share are imports, declarations and generated code |
| Names | `victim` and `judge` had come back in the benchmark's function names. They and seven one-word functions were renamed. The soak report keeps its key `isJudged` |
| Comments | A search for words that tell a history found none |

`repeatCommitIndex` keeps a test of the members before its visit. Without it, each idle region would copy Raft's progress
at every round of maintenance.

## Third review: the intent feed

A model that wrote none of the code read the source of `batch`, `transport`, `mesh`, `oracleclient`, `kvclient`, `client`, the server's `cache`,
`mutation`, `scheduler` and `gateway`, and `storage` except placement, the daemon, the simulated engine and parts of `mvcc` and `engine`. It traced
the orderings on which results depend (lock, grant and fence; intent, fetch and fill; registration and the log; checkpoint and replay), and found
no wrong result and no loss. That is an argument from reading; the models and the simulation are the checks.

It found five faults. The last has a benchmark, and each of the others a test that failed first.

| Fault | Evidence | Fix |
|---|---|---|
| A log entry's size left out the stored replies. Above the frame limit of 256 MiB it could never be replicated, and its region would stop | 16 concurrent replies of 1 MiB shared one entry; the limit is 128 KiB | They count |
| `Flusher` made one task flush for as long as others asked. That task can be a connection's reader, the log's writer or the node's ticker | A caller made 1,000 flushes in a row | After four, a new task takes over |
| The queue of a key had no bound, and ignored deadlines. Expired permits admit 64 mutations a second, and a key may serve fewer | At 100 a second of 20 ms each, a mutation with a timeout of 10 s committed after 32 s | A group fails a member that is past its deadline |
| The pacer echoed a clock of any age. Drift during an idle period lowered the base round trip, so the true one looked like a queue | 3 ms of drift in a minute spaced the next writes by 2.9 ms | No echo after a second |
| After each job the pool visited every job that waited to resume, under its mutex. After an outage that is quadratic | 8,000 jobs of 20 µs on 4 cores took 1.33 to 1.39 s (`BenchmarkResumeAfterAnOutage`, three runs) | It stops once the processors are taken: 0.12 s |

| Structure | Result |
|---|---|
| `storage.Node` | 15 methods instead of 130, and no subpackage knows it. `txn`, `replica`, `closedts`, `snapshot` and `system` each take a narrow interface or a few functions |
| Imports | `protocol` and `client` imported `server/function` for the error codes. Those are now `errorcode`, and `depguard` enforces the rule |
| Repeated logic | Five subtractions of a duration from a timestamp are `kv.SubtractDuration`. The other shared runs of lines are imports, generated code, and the stored formats, which repeat the network's on purpose |
| Files with several jobs | Sweeps, fan-out, failed runs, and the client's tokens and reconnects have their own |

Left as it is:

- `actor.leader` embeds `actor`, which reaches the whole `Environment`: about 100 methods share that state, and the package has no tests of its own. Reads and
  splits could be state machines like `txn`.
- `Pool.resumeWorkers` still visits every resuming job whose flow is in debt, and `stopWorker` searches the busy workers. A heap by due time would avoid the first.
- A refused request for changes is repeated every 25 ms without a backoff, also after `OVERLOADED`.
- An empty cache segment merges with an empty neighbor that an intent has invalidated, and takes its limit. That costs a read.
- A worker that combines registrations can be kept at it by the others, as `Flusher` was. It delays no connection, but its flow is charged.
- The mutations that wait for an overloaded key are served oldest first, so each waits nearly its whole timeout. Refusing them on arrival would be faster.
- The write-ahead log keeps two buffers of the size of its largest frame.
- Round trips are estimated three times, with three clock echoes or pings: by the pacer, by `peer` and by `mesh`. The first could serve the others, but the simulation has no pacer.

Earlier entries of the journal use the names on the left. Field numbers, stored bytes, flags, metrics and JSON keys did not change.

| Before | After |
|---|---|
| `GarbageHold`, `HoldSnapshot` | `SnapshotProtection`, `ProtectSnapshot` |
| `Hold` of a lock, split or missing quorum | `FrontierHold`, the one meaning that the metrics have |
| `Hold` of shared memory, of a fault, of a packet | `Retain`, `FaultDuration`, `IsDeferred` |
| Anchor of a request record | Routing key |
| Vouch | Verify a disk |
| Turn of an actor | Batch of events |
| `IsDiskSlow`, which also meant lagging or draining | `IsShedding` |
| `getUnexcusedDelay`, `IsBulkWork` | `getDelayOutsideOutages`, `MustSucceed` |

`home` remains in the fixtures of `a97cea8`, whose protocol has that field.
