# Contended mutations

## Problem

Of n optimistic transactions that update one row, one commits. Retrying them all makes n²/2 attempts.

## Snapshot

A first attempt reads the cache at the lowest frontier, at most 500 ms back, so it needs no round trip before its commit.
Reading the newest cached version of each key instead would be unsafe: validation looks only above the snapshot, and a commit
between a key's frontier and that snapshot may not have been delivered. A snapshot that narrows as the run proceeds would be
fresher, but one miss forces all later reads to storage.

## A queue per key

Transactions on one server that read and write the same key take turns. The next one runs at the commit timestamp of the last,
with no oracle request. One that finds nothing to write, such as a losing claim, leaves the queue before it commits its request
record. On an in-memory store, 500 claims and 500 increments each take exactly 500 commit attempts.

A holder may be stuck on a stalled region that the others do not use, so waiting needs a bound. 300 increments of one row on
three storage nodes, on a busy shared VM, three runs each:

| Policy | Servers | ms per increment | Conflicts per increment |
|---|---|---|---|
| Either | 1 | 4.6-4.8 | 0 |
| All waiters leave when a holder has taken 250 ms | 3 | 9.1, 10.4, 5.7 | 32, 46, 22 |
| Only the first waiter replaces a holder, and only one stuck in a single attempt | 3 | 5.1, 5.3, 5.1 | 1.2, 1.4, 1.0 |

The first policy looked harmless, but wait-die lets one server's older transactions win for a long time. Another server's holder
then timed out while it was retrying properly, and its whole queue stormed storage. The timeout now halves with each stuck holder
in a row, so any number of them delays the next transaction by about a second.

On the same cluster, 500 concurrent claims from three servers took 60-110 ms in all. Three transactions of 10,000 rows among
twelve writers of those rows took 0.9-1.8 s in all, through `Store.Reserve` after two conflicts.

## Not done

A hot row commits once per read and commit latency. Running the queued mutations of one key as a single transaction would
multiply that, but needs several request records in one commit.

## Turns and predictions

Slow mutations and jobs cannot form groups. Each reserved its row by itself, was refused after 500 ms, and ran unprotected. The rule is now that
work has its row before it starts, oldest first. Measured in virtual time: 600 writers of one row, 15 ms a run, on three servers that share a
core, with storage's rules for reservations. One writer commits 62 times a second.

| Step | Commits/s | Runs of the test |
|---|---|---|
| Turns: one such transaction for each key and server is in storage's queue, and a slow one never runs after a refusal | 4-6 | 3 |
| And predictions: a call that equals a waiting call waits too, without a first run | 45-61 | 16 |
| The same, but a call that is predicted to be slow may join a group (rejected) | 29-60 | 6 |
| Predictions, and a transaction keeps its reservation across a conflict | 59-61 | 60 |

Turns alone fixed the jobs. I expected them to fix the writers too, but discarded first runs still took the whole core.

The spread of the second row was a cascade that sustained itself. A transaction that conflicted released its reservation, the next got the row, and the first returned as the oldest and aborted it.

A pause made 48 runs of a quick function look slow. They took turns, and a group of another server passed between each two, so 2,074 writes overtook the last.
`TestHotRowCommitsInGroupsWithoutStarvation` failed twice on busy cores; the count fits this cause, and a test in virtual time reproduces it.
Waits for storage no longer make a run slow. A turn also ends with a quick run, and as many waiting calls of that function join its queue as one group can run.
Letting them all join cut the slow writers to 34-48 commits a second.

Fast writers are unaffected. At 10,500 commits a second on one row, on 16 quiet cores, the answer p99 of three alternating runs was 37, 26 and 22 ms before this and the state machine, and 26, 21 and 21 ms after.

The last row was optimistic: 48 later runs gave 52 to 61, and the test's bound is 53. A prediction ended with the request that made it, and 30 to 50 first runs in 10 s fell into the gaps.
Sending quick predictions to the turns of a key without an owner changed nothing by itself (51 to 61). A prediction now also lasts while any request follows it, takes the time of their runs, and ends when
one of them writes none of its keys. With both, 60 runs gave 61 to 64.

**Costs.** One map lookup for each mutation. A wrong prediction, as for a function that draws its keys at random, makes a call wait behind one that it does not conflict with.
A turn holds up the later writers of any of its keys, for at most 500 ms and two runs.

Calls with distinct arguments count as equal if the contended row is the [home](request-records.md#homes) of their requests, or after a [streak of collisions](bugs/hot-key-collapses.md#servers-that-share-a-core).

**Not built.** Learning which arguments select the row, from the calls that collided. With an indirect key, it would capture bystanders.
