# Checking the promises of the other interfaces

## Problem

Chaos runs record only the Go WebSocket client, and the simulation has no gateway. A list of the promises, made from the documents
and not from the code, showed which had no history under faults:

| Promise | Stated in | Now |
|---|---|---|
| P1 and P6 over HTTP; every retry of a request id gets the same reply, also if the function threw | guarantees, protocol, errors | Checked |
| P2 and P3 for server-sent events, with deltas and thrown errors; a resume starts with `unchanged`; a first label is above all acknowledged commits | protocol, subscriptions | Checked |
| A scheduled mutation commits once, not early, and not after a `cancel`; scheduling is part of the transaction | functions | Checked |
| The TypeScript client: P2, P3, groups, `waitForTimestamp`, mutations once and in order, no optimistic update on its own commit | typescript-client | Checked |
| P4 for these interfaces; a client leaves a silent server in 1.5 s; another server runs the jobs after a second or two | guarantees, protocol, functions | Delivery only. The log has the times |
| P5 and P7 for these interfaces, `stale` included | guarantees | Not checked |
| Pagination has no gap; no result crosses a change of identity; a client that stops reading is dropped; request ids expire | typescript-client, protocol | Only their own tests |

## Design

The app has append-only lists, and no mutation is idempotent. A lost or repeated commit then shows in the final lists, and the state at a
label is a prefix of each.

No client learns the commit timestamp of a scheduled mutation, so a replay in timestamp order cannot place it. Reading it from the change
feed would trust the system under test. Instead each entry has bounds on its timestamp: equal ones if it was acknowledged, and otherwise
from its scheduling to a `cancel` that returned false. Each read narrows the bounds of two entries, and an empty interval is a violation.
The same function checks results, groups and the reads of mutations.

A fault of one node lasts until every client has made progress, not for a fixed time, so a busy machine only makes the test longer.
Continuous load hides a missed push behind the next one. So two lists are written only by a probe, and everything waits for its delivery.

The test is in `internal/testing/integration`, whose fixture it reuses. The benchmarks' testbed is tied to the dispatch app.

## Can it fail?

The checker rejects 22 tampered histories. Each of these bugs failed the short test at the first try. The first four are kept as breakages.

| Bug | Failure |
|---|---|
| HTTP ignores `requestId` | 434 violations, first a duplicate entry |
| An event stream omits one delta in 64 | A later delta gives invalid JSON |
| A job runs again after a conflict, although it is gone | 42 violations, first a duplicate entry |
| The TypeScript client takes a new request id after a reconnect | 5 violations, first a duplicate entry |
| An event stream ignores `Last-Event-ID` | `result` instead of `unchanged` |
| Any resume hash matches | A later delta gives invalid JSON |
| The TypeScript client does not hold back values during an optimistic update | 4 violations |

The very first run failed through a mistake in the test: a repeated reply overwrote the record that its writer had stopped.

## Finding: a busy TypeScript client left silent servers later and later

The first long run passed, but its log showed `pause-server` taking 3.8, 7.2, 11.9 and 23.2 s in a row, and later 45.1 s. The client
doubles its silence timeout when a connection times out before its first heartbeat, for large results on slow links, and only a heartbeat
reset it. A server sends none on a busy connection. So each silent server doubled the time for which a busy client stayed, up to 32 times
1.3 s, with results that were not marked stale. That broke the bound of 2 s. The earlier measurement in silent-servers.md had used idle
clients. Now a heartbeat interval of lines that are not overdue counts as a heartbeat.

A check of eventual delivery does not fail on such a bug, so read the times of a long run. A wait of over 2 s now logs its clients.

## Runs

`go test ./internal/testing/integration -run TestPromises -v -timeout 0 -promise-duration 10m`, on 2 cores that had other work. No run had a violation.
A fault's time includes progress during it, the restart, and progress after it.

| Code | Seed | Length | Faults | Replies (repeated) | Scheduled mutations | Results | `pause-server` |
|---|---|---|---|---|---|---|---|
| `6f0807c` | 1 | 10 min | 162 | 20,297 (6,415) | 2,440 | 129,132 | 3.6 to 45.1 s |
| `aae8e86` and the fix | 1 | 10 min | 261 | 24,779 (6,709) | 3,156 | 186,899 | 2.6 to 5.0 s |
| `b097edd` | 2 | 7 min | 135 | 11,590 (4,359) | 1,275 | 74,201 | up to 4.8 s |
| `4e041c0` | 3 | 6 min | 171 | 16,207 (4,110) | 2,087 | 127,471 | up to 4.6 s |
| `b6ec3a1`, on 10 busy cores | 4 | 10 min | 252 | 20,492 (6,330) | 2,624 | 133,870 | up to 4.2 s |

In the second run, four kills of storage nodes within 45 s took 6 to 8 s. The cause is unknown, since waits were not logged yet. In the third,
all 17 waits of over 2 s followed the fault of a server. Most were for the probe's scheduled mutation, and three for one TypeScript client.
The short test passed 12 runs in a row at `93285b5`, in 24 to 32 s each.

In the last run the slowest faults were `kill-server` and `terminate-server`, at 4.7 s. All 19 waits of over 2 s followed the fault of a server.
In two, after a kill, a TypeScript client lacked updates of its busy lists too. A likely cause, not confirmed, is its backoff of up to 3 s,
which restarts only after a connection has lasted 5 s.

## Still without a test

| Promise | Stated in | What is tested |
|---|---|---|
| A region survives the loss of a whole zone | operations | Placement by zone. No fault selects a zone |
| An authority is replaced by three rolling restarts | operations | Renewal and revocation |
| Only their owner can read backups and exports | backup, import-export | The mode of the admin token |
| An import that failed halfway continues | import-export | Repeating a complete import |
| The 2 s of P4 for event streams and the TypeScript client; jobs move to another server in a second or two | guarantees, functions | Delivery within 60 s |

A run of 5 minutes with seed 5 at `ab3f725` checked 162 faults and 1,974 scheduled mutations, with no violation.

## A check from the documents, after the rewrite of the commit path

The storage node, commit path, scheduler and clients had been rewritten, and their tests had changed with them. This check used only
the user documents, a new app and a new checker. Neither is in the repository. It found no defect, and no document that overstates.

### Method

The app is one interpreter of operations, in Go and in TypeScript: point, range and index reads, reads that depend on earlier ones or on the
caller, puts, increments, inserts that may fail, deletes, a cap on a range (write skew with phantoms), throws, jobs, and loops that rewrite up to
12,000 rows. Most written values depend on what was read, and two rows are hot. Each call picks a language at random.

Real processes ran on loopback: 3, 5 or 7 storage nodes and 3 servers, in some runs one with a cache of 1 MiB. The load came through the Go client, the
TypeScript client, a stored queue whose client was replaced about once a second, raw WebSockets, HTTP and server-sent events. Every
mutation was retried until it had a timestamp. The checker replays them in that order, and compares everything else with the replay.

| Promise | Check |
|---|---|
| P1 | A query or first label is at or above every commit acknowledged before it was sent. The tables are read back at the end |
| P2 | Every result, delta, `unchanged`, thrown error and group equals the replay at its label, also while the socket's identity changes |
| P3 | Labels rise across resumes on random servers |
| P4 | The first commit that changes a row in the model's read set must be followed by a label. Rarely written keys keep a later push from hiding a miss |
| P5 | A refused or expired request has no effect. Bursts had 2,000 and 12,000 mutations |
| P6 | Every reply equals the replay, and its timestamp is above all that any client had seen. A fifth of the raw requests go to a second random server at once, and others are repeated later |
| P7 | Delays and `stale` are split by whether the query reads the lost region. Each notice must end |
| Pagination | The rows are a prefix of the index at the label, also for two paginators of one query |
| TypeScript client | Timestamps follow the order of the calls, across replaced clients |
| Jobs | Each runs once and not early, or never after a cancel or a throw |
| Backup | The restored cluster equals the replay at the manifest's timestamp, runs its pending jobs once, and runs no earlier request again |
| Old data | The history starts on `a97cea8`, whose processes are killed under load. The new ones open its stores, and restore its backup |

The faults were kills, pauses of up to 45 s and SIGTERM, of a storage node, the oracle's leader, a server or everything; empty and old disks; a kill of all nodes
during a rebuild or a move; a lost majority, also with a failover of the oracle; splits; deploys that backfill an index; and a Go upgrade. In three runs a
TCP proxy before each storage node delayed, stalled or reset single connections.

### Can it fail?

It reported each of five breakages within 20 s of load without faults: `group-member-misses-write`, `no-shared-locks`, `result-shared-across-claims`,
`span-intent-omits-last-key` and `uncached-intent-marks-nobody`. It also reported a history without one commit, and one without some pushes.

Three runs failed through mistakes in the check itself:

| Report | Cause | Correction |
|---|---|---|
| A restore differs | The recorder read the wrong field of the manifest | The right field |
| A reply differs | The app matched the wrong text for a duplicate key, and so threw | The right text. The same faults and seed ran again |
| Two subscriptions had no result in 25 s | They opened and closed within a pause of all storage nodes of 30 s | That pause does not count. The same history was checked again |

### Results

Fourteen runs from `1a271e9` to `638ba73` had about 130 faults. In one of them all processes were built with `-race`, and reported nothing. Then:

| Code | Run | Faults | Mutations | Results | Violations |
|---|---|---|---|---|---|
| `638ba73` | 5 storage nodes | 28 | 95,884 | 676,141 | 0 |
| `f0a0bb1` | 7 storage nodes, behind proxies | 12 | 25,728 | 161,948 | 0 |
| `f0a0bb1` | Upgrade from `a97cea8` | 9 | 8,479 | 60,919 | 0 |
| `30abd1f` | 5 storage nodes | 21 | 79,499 | 622,789 | 0 |
| `9c918ed` | 5 storage nodes | 15 | 46,558 | 289,648 | 0 |

Everything shared 4 cores of a busy machine, so the times show only that the bounds were met there. In these five runs:

| Case | Worst push delay |
|---|---|
| A storage node or the oracle's leader is killed, paused or loses its disk | 0.60 s |
| A region has no majority: queries that do not read it | 0.39 s |
| The same: those that do, until `stale` | 1.60 s |
| A server is paused | 3.4 s. All delays above 2 s were of the check's own raw clients, which may choose the paused server again |
| A server is killed soon after other faults | 2.5 s, for a Go client. Its backoff is the likely cause, and 5 s are allowed |

A transaction of 10, 100 or 2,000 rows that was in doubt in a lost region delayed only its own keys. Reads and writes of the keys between them took at most 11 ms,
although its intent names only a span. Transactions of 199,000 rows and of 22 MB appeared whole, also with a leader killed.

No bound covers this, but a burst of 2,000 mutations on two hot rows took 27 s while the proxies reset about 20 connections a second. When the resets
stopped after 4 s, the rest took 1 to 5 s. Power loss, one-way partitions and clock steps were left to the chaos runs and the simulation.

### The defects of `a97cea8`, tried as a user

| Case | Now |
|---|---|
| A loop carries four rows of 10 forward | 0, 0, 0, 40. It skips the rows that it deleted |
| 1799377200000 in `en-CA` and `America/Chicago` | 2027-01-07. An unsupported option throws |
| One request id three times; an id ahead of a backup, after the restore | One commit each. `home` is refused |
| Two paginators of one query load more | No timestamp falls |
| A group member briefly reads a lost region; 1,000 subscriptions wait for it | The push takes under 1 s; other queries take 3 ms after the failover |
| The system region has no majority for 5 s | The lag is 5.1 s, and `status` names both silent nodes |
| 128 jobs of 0.9 s; a deploy requires a new argument of 20 jobs | All commit; the 20 do once the deploy is reverted |
| Two offline tabs in Chromium close, with mutations 30 hours old | 20 of 20 commit. A claim behind 200 takes 0.48 s at a round trip of 150 ms |
| Joined exports, a cut row, a total, stray quotes, fewer columns, a bad Go time | Each is refused by its cause. A merge works, and 64 levels survive export and import |
| A deploy of `schema.ts` alone | Refused, with the list of removals |
| EIO from the sync of a table file | Exit status 1, and the file's name |
| Old data | The upgrade run above. The tests also open a stored fixture |
| Twelve requests of 16 MB; 40 groups of 256 MB; 4,000 results of 1 MB | A peak of 0.5, 1.0 and 1.6 GiB, one after another |
| The JWKS is down or has a bad key; `nbf`; SIGTERM; another libquickjs | 503 and then 200; 30 s ahead is accepted; 503 before the listener closes; refused with the fix |
