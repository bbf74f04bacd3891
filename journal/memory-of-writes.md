# The memory of writes, and what else grows with input

## Problem

No budget counted the writes of a mutation, in either tier ([how it showed](bugs/writes-exceed-memory.md)). The rule since: whatever grows with a caller's input is reserved in bytes before it is allocated.

## Servers

Writes join the [reservation of their run](memory-budget.md#runs), which now lasts until the outcome of the commit. The estimate is three times their bytes, and 192 bytes for each key. A run calls for it once in 64 KiB, so an ordinary mutation takes no lock.

| Question | Choice | Why not the other; none of these was built |
|---|---|---|
| A pool of its own? | One pool for reads and writes | Each of two pools has an exempt run, and the two could wait for each other |
| Hold the memory between attempts? | No; a failed attempt keeps only its keys | It may wait for a transaction that needs this memory |
| How long does a mutation wait? | Half of its timeout, and not at all behind 16 others | One that gets its memory just before its deadline ends with `outcome_unknown`, and each waiter holds an admission permit |

## Storage

A cluster has many servers, so each node has a limit too: a 32nd of its budget without the cache, for the transactions that it leads. The first part reserves the estimated whole.

- The leader refuses and does not wait, since a transaction that holds memory on one node would wait on another. The server's own transactions back off and retry.
- The check follows the lookup of request records, so a request that has committed is never told that it did not. It is the existing refusal of a full region, and adds no transition to the protocol.
- A transaction is admitted while the *others* hold less than the limit. If its own size counted, a stream of small transactions would starve the largest.
- Participants on one node count as one transaction, or each would refuse the other.

## Every allocation that grows with input

From a reading of both tiers. "New" marks what this change has bounded.

| Server | Bound |
|---|---|
| Request bodies, arguments, results of subscriptions, unsent output | [Memory of clients](client-memory.md) |
| Replies of actions and routes | The same. New |
| Large headers; bodies of imports and deploys | An eighth of that each. New for a compressed body, which reserved its compressed size |
| Rows that a run reads | Memory of runs |
| Writes, index entries, scheduled jobs, the read set and the reply of a transaction, until its outcome | The same. New |
| TypeScript operations that are queued, up to 16 MiB a run | The same. New |
| Values of `in`, components of keys and fields of a row, as copied from a VM | Their limits, checked during the copy. New |
| TypeScript heaps; responses of `fetch` and their decoders | Memory of heaps; memory of actions. The shares of the latter now apply to growth |
| Cached rows; the feed's log; shared subqueries; change streams | `--cache-size`; 64 MiB; 64 MiB; 16 streams of 16 MiB |

| Storage node | Bound |
|---|---|
| Prepares and reservations in mailboxes | Four times the limit of transactions, and eight times for small messages. New |
| Transactions and reservations at a leader, with their locks | The limit of transactions, once for those up to 64 KiB and once for the others. New |
| Recent commits | 128 MiB, or a 16th of the budget without the cache. New: scaled, and enforced after each 2 MiB |
| The Raft log in memory | Two checkpoints, each after 64 MiB or a 32nd of that. New: scaled |

These have a limit, but no budget counts their sum:

| Allocation | Limit |
|---|---|
| The first 512 KiB of a run, and a commit that needs under 128 KiB | The admission window |
| One value on its way out of a VM, such as a result before the gateway charges it | 64 MiB for JSON, and the VM's heap for a string |
| What a Go function allocates itself | None |
| The batches of an index build, which bypass the cache | 32 at a time, each with about 4 MiB of writes and one page of rows |
| Prepares and appends at a follower | The limits of its leaders, and 8 MiB in flight for each region. The divisor of 32 assumes that leaders are balanced |
| Frames that wait for a slow peer, such as replies to reads | 64 MiB for each connection, and 128 MiB of appends for each peer |
| Reads that wait in a region | 16,384 |

## Measurements

Peak resident MiB with `--memory 1GiB`, on three cores of a machine at a load of about 100. One run each; the figures before are the tester's, on four cores.

| Load | Before | After |
|---|---|---|
| 128 mutations of 10 MB, one server | 3,407 to 3,724 | 580 |
| The same through four servers; the largest storage node | 1,456 to 2,433; 11 to 16 commits | 865; 38 commits |

After the change, every call of those runs committed or got `overloaded`.

`TestMemoryBudget` now ends with 64 callers of mutations, 16 of queries and 16 of actions, of 10 to 12 MB each. They read their replies late, and run beside an index build, an export and a backup, with full caches.
A process's peak is what a hard limit would have had to allow, apart from the kernel's buffers; the runs had no such limit.

| Build | Three stores | Server | Large mutations committed, of those sent |
|---|---|---|---|
| With the reservations | 911, 910, 1,004 | 965 | 3 of 598 |
| And a margin of 160 MiB for the collector | 862, 962, 968 | 914 | 3 of 699 |
| The same, at a load of 160 | 965, 996, 1,009 | 891 | 2 of 1,978 |
| The same, with a trace of the collector | 857, 988, 862 | 895 | 4 of 824 |
| The same, with cgo | 888, 898, 897 | 980 | 1 of 629 |
| And earlier checkpoints and fewer recent commits | 856, 864, 880 | 910 | 5 of 724 |
| The same | 855, 863, 860 | 899 | 2 of 760 |

All bulk jobs succeeded. The other mutations got `overloaded`, except 21 `unavailable` and one `outcome_unknown` at the load of 160.

I had taken the peaks of storage for the collector's overshoot, and the larger margin barely lowered them. The trace showed up to 864 MiB of *live* heap at the leader: its cache of 512 MiB, and by the
profile and the code, the Raft entries of two checkpoints and the recent commits. With both scaled to the budget, the live heap peaked at 729 MiB during the import.

Later runs, with all other fixes, **missed the budget** during the large calls:

| Cores; load of the machine | Largest store | Server |
|---|---|---|
| Load 175 to 205 | 1,102 | 994 |
| Load 50 to 110 | 886 | 1,014 |
| 32; 30 to 45 | 1,008 | 1,149 |
| The same, before the [second exemption](bugs/lost-region-holds-run-memory.md) | 1,033 | 1,082 |
| 4; about 40 | 884 | 1,027 |

So that exemption is not the cause. [A later profile](memory-guard.md) found what held these peaks. At 1 GiB the limits of the server's parts add up to over 1.5 GiB, mostly because TypeScript heaps
get at least the 512 MiB of one run.

## Cost

- A refused mutation has wasted the part of its run before the refusal. Callers that retried every half second got 4,876 refusals for 71 commits.
- Under that combined load, few large calls succeed, since runs that each hold a part of their memory leave only the exempt run to proceed. Queries wait without a limit on their number, so they get most of the turns.
- A transaction in doubt keeps its memory. Beyond [three times the limit](bugs/transactions-in-doubt-refuse-writes.md), such transactions get the others of their node refused.
