# Safety review

A model that wrote none of the code read it against the promises, looking for an execution that breaks one.
Each defect below got a test that failed before its fix.

## The promises that were checked

| Promise | Kept by |
|---|---|
| An acknowledged commit survives a minority's crashes, and every later query sees it | Raft, `syncer`, store identities, the oracle |
| A result is exact at its label, under the code in force at that label | Rounds and holds, the follower, the cache, stamps |
| Labels increase, also across servers | A fresh first stamp, `slot`, both clients |
| A commit that touches a read set produces a label at or above it | Register, then check the log; resets |
| Overload and partitions delay or refuse, and never falsify | Bounded queues, unlabeled errors |
| Mutations are strictly serializable, and a request takes effect at most once | Locks, recovery, request records, both clients |
| A failed region or leftover lock delays only its readers | Frontiers per key |
| Subscribers share an outcome only if they agree on the claims read | `regroupMembers`, gateway bindings |
| A scheduled mutation commits once; an index is readable only when complete | `job`, `catalog` |
| A backup is one snapshot, and a restored cluster repeats no earlier request | `backup`, request floors |

Read: the storage node except `placement`, `load.go` as first written and the in-memory engine; `kvclient`, `mesh` and
`transport`; the subscription server except `interval`, `schema`'s validators and the QuickJS bindings; `backup`; the Go
function API; both clients except the React hooks. The interval index has only its own property tests.

## Defects, most serious first

| Defect | Cause | Fix |
|---|---|---|
| The Go client ran a mutation twice. | Request ids are scoped to `iss` and `sub`. If `GetToken` changed user while a mutation was in doubt, the retry was a new request. The TypeScript client already handled this. | The client records the identity of each attempt, and ends such a mutation with `outcome_unknown`. |
| The retry of a committed request got `not_found`, `invalid_arguments` or `function_timeout`. | The record was consulted only by a commit, and these errors come before one. They are final, so an HTTP caller would conclude that nothing was written. | `Store.FindRequest` before any final refusal. |
| A TypeScript app could put any text into the client protocol. | The runtime called the global `JSON.stringify`, which an app can replace. The gateway panics on invalid JSON with a newline. | The runtime captures the engine's function first. |
| One user's timeout failed another user's query. | A failed run did not report its claims, so from the second failure on, the error went to every member. The existing test had one failing member, which the rotation of identities happened to handle. | A failed run reports its claims, and the members are regrouped. |
| A stamp could name the wrong catalog version. | A mutation paired a stale timestamp with the newest version. Storage nodes adopt the stamps of reads and publish them, so a lagging node could have passed it on as a label. Only the false stamp was reproduced, not the label. | The stale timestamp stops at the first stamp seen with that version. Two workarounds for the false stamp went too. |
| An anonymous caller with the admin's request id and arguments got the admin's reply. | Neither has a `sub`. | The admin has a scope of its own. |

Two fixes had a tempting wrong form:

- Committing a final refusal as the request's record would also find an earlier one. But a caller who corrects the
  arguments and keeps the id would then be refused for good, and every invalid call would cost a log write. The look-up
  is a prepare that cannot commit, since its catalog version is never in force. It takes the request's lock, so it also
  waits for an attempt in progress.
- Regrouping by the failed run's claims alone would leak. The query keeps its last result, and a failure that read no
  claim, such as `not_found` after a deploy, would open that result to everyone once the code returns. The claims of a
  failed run are added to the earlier ones. `TestFailedRunThatReadsNoClaimKeepsIdentitiesApart` guards this.

## Not fixed

These come from reading, and have no test.

- After `function_timeout`, an earlier attempt that is still running on another server may yet commit. It still commits
  at most once. Both clients report `outcome_unknown` there; an HTTP caller must remember its own unanswered attempt.
- More than the oracle is needed by everyone in two cases. A server that starts, or sees a deploy, must read the region of
  the catalog. A mutation without a home needs the region of its default anchor, and below six stores one region holds all
  of them until load splits it.

Fixed afterwards: on a change of identity, a paginated list of the TypeScript client passed earlier rows of the previous
user to its listener once more, in the same call that then cleared them.

## Suspicions that proved wrong

| Suspicion | Why it holds |
|---|---|
| A lagging follower's `PREPARED` lets recovery commit an aborted transaction | An abort needs one participant that never prepares. |
| `TOO_OLD` aborts a committed transaction | A commit's outcome stays until every participant has resolved. |
| A refusal that is only in memory is forgotten, and a copy of the prepare accepted | A prepare names its term, and a refusal is dropped only below the age that is refused anyway. |
| A probe confirms a leader whose membership is one change old | Quorums of adjacent memberships intersect, and any higher term raises the epoch first. |
| A crash inside a split keeps the parent's new span without the new regions | Nothing in `applySplit` reads the disk, so it is one batch. |
| A request record lands on the wrong side of a split | Its time starts with two zero bytes, which sort below an escaped zero. |
| A delayed initial frame of an earlier boot advances a frontier | Its routes need a catch-up, which names the boot. |
| A reset that releases the cache's lock per shard lets a stale fill in | The log's floor rises first, and the frontier is published last. |
| A snapshot of several chunks, written as a batch, lands on old rows | A replica that gained a state or a neighbor meanwhile refuses it. |
| A deploy changes a request's fingerprint | Canonical arguments do not depend on the validator. |
| The TypeScript client's new id after `unavailable` repeats a commit | After one unknown attempt the server reports only `outcome_unknown` or `request_expired`, and the client tracks lost connections. |
| A TypeScript write without `await` fails silently | An unhandled rejection fails the run. |
| Updating an indexed 0 to -0 leaves a stale entry | Both have one key. |
| Catalog maintenance deletes a bundle that a deploy is reusing | It reads the newer records in the same transaction. |
| The job runner misses a job that commits below its cursor | The feed lowers the cursor, and each page uses a later stamp. |

## Data races

The race detector reported nothing in these runs, all on a machine with a load average of 45 to 100 on 32 cores:

| Run of a `-race` build | Result |
|---|---|
| `dispatch --scale 0.01 --rate-factor 0.4 --duration 15s` | 40,118 results checked, none wrong |
| `chaos --scale 0.01 --faults kill-oracle,kill-server,empty-disk,split-and-move` | 384,232 results checked, none wrong. It failed on time: 613 updates over 2 s (worst 2.95 s), and mutation outages of up to 37 s |
| The tests of `storage`, `kvclient`, `transport`, `server`, `cache`, `scheduler`, `mutation`, `gateway`, `catalog` and `job` | Pass |

That build was overloaded without any fault (steady delivery p99 631 ms), so its times say nothing about a normal one.

## Changes to fault tests

Every commit up to 2de5cd2 that modified the simulation, the history checker or the chaos scenarios was read.

| Commit | Change | Judgement |
|---|---|---|
| 76a97af | `frozen-follower` lost its short client timeouts and slow tasks after it failed; its bound went from 250 to 200 ms | Justified. With both back and the old bound, 5 of 300 seeds fail, and 2 of 300 fail with no follower frozen, so the old test measured recoveries. The new bound is below the 400 ms at which a peer is declared down. It no longer covers a frozen follower during a recovery; the `pause` scenario does, at 2 s. |
| 76a97af | Think time scales with the number of mutators; a single fault waits for full replication | Eight mutators send fewer commits than before. `subscription-churn` and `faults-while-batching` now have heavier loads. The wait is the promise's own condition. |
| 1b40a4b | The smallest `ResolveInterval` and `BatchInterval` went from 1 to 500 microseconds, with no reason given | A slightly weaker workload, with the same checks. With 1 microsecond forced, 200 seeds of the random scenarios and `subscription-churn` pass. |
| 3a2be93 | `late-probe-replies` became `deposed-leader` and `deposed-oracle`; `held-lock` checks that it holds one | Stricter. |
| 8943431, 2536479 | Resume time starts at the server's failure only for faults that have a resume bound; the next fault waits for confirmed replication | As strict. |
| 5ef5328, 7e68b5d, 2de5cd2 | Longer server faults, more bounds, the busiest server as the target | Stricter. |

Both versions of `frozen-follower` were weak. With confirmation changed to wait for every live voter, which is the defect
that the scenario exists for, the old one failed 17 of 100 seeds and the new one 13. That defect stalls the oracle too, and
a push delay starts only at the acknowledgement. The scenario now also bounds a mutation at 300 ms. It then fails 96 of 100
seeds with the defect, and none of 600 without it (worst mutation 193 ms).

## Second review

Another model that wrote none of the code read three mechanisms that came later: the announcement of large entries with
the mesh's `BUSY`, the assumed absence of inserted keys, and the oldest-first order of a turn's prepares. It found no lost
write and no wrong value. Both defects got a test that failed before the fix.

| Defect | Cause | Fix |
|---|---|---|
| A leader announced a 30 MiB entry and was restarted with an empty disk. The next read and write took 2.28 s of simulated time, above the 2 s bound. | Peers stop counting a store's silence while its address answers pings, and the new process answered them. | A store that gets a heartbeat for its address's former store withdraws that store's notices: 0.48 s. A kill or a pause at the same moment takes 0.69 s, as before. |
| A mutation that stops at its first duplicate key failed for good with `limit_exceeded`. | The run assumed that key and 279 later ones absent. The check read them all, 560 MiB, and its error hid the wrong assumption. | A wrong assumption takes precedence over the check's error. The new run keeps the fetched rows only up to half the limit. |

A shorter allowance per byte would also have met the first bound, but it brings back the elections on slow links that the
announcement exists to prevent. For the second, keeping a quarter of the limit was tried first. That would have made an
upsert over 128 to 256 MiB of existing rows read them again one by one.

| Suspicion | Why it holds | Test |
|---|---|---|
| An abort or a query is handled before a prepare that arrived earlier in the turn, and both succeed | The refusal is earlier in the log, and apply rejects the prepare. The network can cause the same order | `TestAbortThatOvertakesAPrepareOfItsTurnPreventsTheCommit` |
| Sorting separates a prepare from its copy | The copy joins the transaction by id | `TestOldestPrepareOfATurnWinsItsLocks` |
| The run's own write does not hide an assumed key: the write is refused and the error caught, or an index scan that was opened earlier still holds the old entry | The run can indeed observe the wrong assumption, and may even see a corrupt index. But the check runs whatever the function returned, and voids the run | `TestAssumedAbsenceChangesNoResultAndNoWrite` compares 60 random programs with runs that assume nothing |
| An assumed key is not validated at commit | It enters the read set before the assumption is made | by reading |
| `BUSY` keeps a link that works in one direction from being relayed for 3 s | The sender of the large frame gets no `BUSY` then, so it gives the link up and resets it | by reading |
| An announcement lets a deposed leader serve reads | It delays only elections. Confirmation still needs answered probes | by reading |

Each of these tests fails with its mechanism removed: the rejection at apply, the sort and the check.

Not fixed, from reading, and without a test:

- If a store's loop hangs just after an announcement while its process answers pings, elections start up to 2 s later than
  usual (32 MiB at 60 ns per byte). Peers cannot tell that from slow work.
- Entries are announced one by one, from 4 MiB. Many smaller ones in one turn can still silence a store for its timeout.
- After one wrong assumption the second run assumes nothing. Keys that the first run did not reach, or that are random,
  cost a round trip each again.

## Third review

A third model that wrote none of the code read the changes after 6f0807c: the feed's window and resends, the interval
index's links and infixes, idle rounds and delta reports, the paced collection of outcomes, the resume queue, the clients'
reuse of probes, splits by load, moves and snapshots, deferred ticks, and the TypeScript runtime's rows and results. It found
no lost write and no wrong value, and 610 simulation runs with new seeds passed.

| Defect | Cause | Fix |
|---|---|---|
| Every subscription of a healthy server became stale after 1.75 s. | Two changes that were each right merged into a wrong one. One skipped the oracle probe while frames advanced the stamp, and the other reported staleness when no probe had been answered. The scheduler's test of it expected staleness, and none had a steady feed without it. | The server always probes, four times a second. `TestSteadyFeedCausesNoStaleness` |
| A pass of outcome collection took quadratic time in the loop of every replica. | A pass had become one log entry per 512 commits, and applying each still scanned all outcomes of the region. | Commits are deleted by id, and only an entry that raises the floor scans for aborts. |

The time to apply one pass, which drops a third of the outcomes and recurs every 10 s, on the memory engine (three runs
before the fix and then three after it, on a busy machine):

| Outcomes in the region | Equivalent multi-region commits/s | Before | After |
|---|---|---|---|
| 75,000 | 2,500 | 0.26 to 0.54 s | 0.01 to 0.05 s |
| 300,000 | 10,000 | 5.4 to 6.5 s | 0.08 to 0.15 s |
| 600,000 | 20,000 | 20 to 30 s | 0.18 to 0.26 s |

| Suspicion | Why it holds | Check |
|---|---|---|
| An infix hides a match. The index's property test cannot show it, since its keys have at most 4 bytes, and the large test has one seed | A key with other bytes than the infix gets the least or greatest rest of a head, so heads stay ordered | A temporary test compared 171 random key layouts with a linear scan: up to 10,500 ranges, runs of 0 and 0xff, truncated keys and rare deviations inside the infix. The package's tests also passed with 17 new seeds |
| A stream hangs or loses a commit. Each side's tests use a model of the other | A probe reveals a lost window, and an initial frame replaces discarded ones | A temporary test connected the real publisher and follower under loss, reordering, duplicates and restarts of both. In 12,000 runs no frontier passed an undelivered commit, and each was current 3 s after the faults |
| A reset without commits hides one above the frontier | The cache holds the span until it has a stamp requested after the reset | by reading |
| A delta report is applied to the wrong base | Report ids start at random in each boot, and a report that is not acknowledged is followed by a full one | by reading |

Not fixed, from reading, and without a test:

- A node ignores a request for frames that the follower has acknowledged. A follower that falls back to an old duplicate of
  its initial frame, after a restart of its own whose request was lost, would keep asking for them. The 12,000 runs did not
  produce this.
- Missing frames are resent 16 per round trip. A lost second of 250 frames takes 16 round trips, which suits one metro area
  only.

No existing fault test's limit, workload or seed was eased, and one shared test function's timing changed. These tests changed:

| Commit | Change | Verdict |
|---|---|---|
| 5b6a125 | `TestDelayedFramesCauseFewRestarts` provokes its restarts by a new boot instead of a gap | Same limit. A gap now causes a resend, which has its own test. |
| 2696b52 | `TestIdleTrafficOfTheSystemLeaderIsConstant` allows 100 timestamp requests in 5 s instead of 5 | Looser, but it injects no fault. Without joined rounds its 15 other nodes would send about 750. |
| 0afcdcc | The TypeScript test of a silent socket expects the probe to become the connection | As strict. |
| 15ddfdf | The storage tests' `write` sleeps 50 ms before its only retry after a conflict or an unknown outcome | Acceptable. That retry is easier, but no promise requires an immediate one to succeed, and the sleep counts toward each test's time bound. |

## The link of `congested-feed`, at `b6ec3a1`

Seed 141 was the scenario's fault. Its link had 41 to 130 kB/s during the congestion, and fell to 5 kB/s after it. A packet's delay
is fixed when it is sent, so 89 kB then blocked the link for 14 s. But the replacement, a link that follows the peak, was less strict:

| Link after the congestion | The feed before `5b6a125` fails, of seeds 1 to 40 | Today's feed |
|---|---|---|
| 1.5 times the last second's feed | 39 | Seed 141 fails |
| 1.5 times the peak (`b6ec3a1`) | 25 | Seed 141 passes |
| 1.5 times the greater of the last second and the mean | 36 | Seed 141 passes |
| 1.5 times the last second, and at least the congested link's mean. Chosen | 39 | Seeds 1 to 400 pass |

Without the bound on frames in flight (`3a0256f`), seed 229 fails only with the first link, which there too is blocked for 11 s.
So three unit tests now guard that fix, and fail without it.

Reading `3a0256f`, `286bc2c`, `21696c6` and `e1ba380` found no defect. The last leaves a limit that idle connections had before: the silence
timeout never grows for a large result that always starts over a heartbeat interval after connecting.

All 36 breakages are caught. The rarest are `removed-leader-stays`, at seed 448 of 1,000, and `validation-ignores-deletes`, at seed 163.
