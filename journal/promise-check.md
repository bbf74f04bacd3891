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

The test is in `internal/integration`, whose fixture it reuses. The benchmarks' testbed is tied to the dispatch app.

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

`go test ./internal/integration -run TestPromises -v -timeout 0 -promise-duration 10m`, on 2 cores that had other work. No run had a violation.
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
