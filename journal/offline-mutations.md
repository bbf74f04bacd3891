# The TypeScript client's mutation queue

## Problem

The client sent one mutation at a time and kept the others in memory. A reload while offline lost them, after optimistic
updates had shown them as done. A claim behind 200 GPS points took 31 s at a round trip of 150 ms.

## Pipelining

The first version assumed that ordered pipelining needs a per-client sequence in storage. It does not: request ids already
make a replay harmless, so it is enough that each connection runs its mutations in order and stops at a retryable error.

`npm run bench:pipeline`, Chromium, old and new alternately, on 4 cores of a busy machine:

| Claim behind | One at a time, in memory | Pipelined, with IndexedDB |
|---|---|---|
| 0 points | 155, 156, 155 ms | 159, 162, 158 ms |
| 200 points | 31,028, 31,056, 31,043 ms | 435, 448, 507 ms |

The floor is one round trip and 201 commits in series. Storing a mutation before it is sent costs about 4 ms.

- Stopping only at a retryable error was wrong. A final error without a timestamp, such as `not_found`, leaves no request
  record. If its line is lost with the connection, the resent mutation can succeed after a deploy, behind later ones that
  have committed: a log came out as `[2, 1]`. So every error without a timestamp stops the sequence.
- After a retryable error, only the oldest mutation is sent until one has an answer. Resending the window would multiply
  the traffic to an overloaded server by 256.
- The window is bounded, because each mutation in it has a request id that ages and is in doubt if the connection is lost.
- Each optimistic update pins the snapshot that it saw at its send, and a subscription shows the oldest pin. So a steady
  flow of mutations delays it by one round trip and does not freeze it.

## When the request id is made

An id expires by its own time. Made at `mutate`, it would expire during a long time offline although nothing was sent. So
it is made at the first send, and stored before that: a record without an id was certainly never sent. That needs a
durable write, and one writer for each record. If the write fails, the record is removed and the mutation is sent from
memory; if the removal fails too, the mutation waits (bounded since bugs/failed-storage-blocks-queue.md).

A rejection that means "wrote nothing" waits for the record's removal. Otherwise a reload could run a mutation that the
caller was told had failed.

## Storage

| Option | Verdict |
|---|---|
| `localStorage` | Synchronous, so it has no gap after `mutate`. But browsers flush it lazily, and a crash could lose the id of a mutation that was sent, which would then run twice |
| IndexedDB with strict durability | Chosen. Writes that arrive during a commit share the next one |

The interface is that of React Native's `AsyncStorage`, so that it needs no adapter. It has not been run on a device.

## Tabs

These were compared by argument only.

| Option | Verdict |
|---|---|
| One leader tab sends for all | Gives one order across tabs. But a phone suspends a background leader, and the visible tab then waits. It needs leases, and a channel for replies |
| Every tab sends one shared queue | Needs compare-and-set from the storage. One tab can be refused while another commits, and an optimistic update cannot be pinned before another tab's send |
| A queue for each client, under a Web Lock | Chosen. The browser releases the lock of a dead tab, so no timeout decides who may write |

Taking a queue over as soon as its lock is free looks right, but a reload frees it too: another tab would take it, and the
reloaded page would show nothing pending and could overtake it. So a running tab takes over only while it is connected.

A page that is not a secure context has no Web Locks, and so no default storage. Two tabs could give one record two ids.
bugs/runs-twice.md removed that limit.

## Identity

Request records are keyed by identity, so a retry as another user would run again. Queues are keyed by a hash of `iss` and
`sub`. Offline, with an expired token, `getToken` usually throws, and a page that was reloaded then has no identity. Keeping
its mutations in memory would lose them in the very case that the storage is for, so they are stored for the last user. The
remaining risk: that user left without `setAuth(undefined)`, the next one never got a token in this browser and made
mutations anyway, and the page closed. bugs/wrong-user.md has the later fix.

## Invariants, and the initial request id

Several patches to the queue caused new bugs, so its invariants were written down and are checked by queue-simulation.test.ts:

1. A record is removed only when its mutation has an outcome.
2. A mutation is sent only when storage tells every other client its request id.
3. An id is replaced only if storage shows that it was never sent.
4. One client's mutations commit in order, and as the user who made them.

The earlier design broke the first on a full storage, and kept the third through hourly derived ids, their replacement after a
refusal, and a guess at the retention. The simulation found lost mutations in it under a full storage and under a short retention.

| Change | Reason |
|---|---|
| A record has an initial id, and an "unused" marker beside it | Deleting the marker publishes the id without a write |
| A probe asks whether an old id would expire | A mutation that asks for itself is in doubt if the refusal is lost |
| Without locks, a record is written once, and its creator uses claims too | A rewrite just after a clearing would restore the record without the claims of others |

Always sending the initial id would need no agreement at all, but a mutation that waited a day could then never run. The simulation
found one bug in the new design: the collection of old claims took a marker whose record was about to be written.
