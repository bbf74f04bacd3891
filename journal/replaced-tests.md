# Replaced tests

Tests that asserted a mechanism which no longer exists, or that were wrong, and what replaced them.

## The pool and the scheduler

| Test | Why | Now |
|---|---|---|
| `TestRepeatedHotWritesDelayAResultByOnePassOverTheHerd` | It was written for two herd workers. The pool gives a herd half of the processors | Four processors; the same herd, writes and bound |
| `TestWritesThatInvalidateVeryManyQueriesArePaced` | A query no longer runs twice in a pass | At most 3 pushes instead of 6 |
| `TestCommitBetweenSnapshotAndRegistration` | Its run of 5 s ended at the instant of a staleness check, which could rightly put `stale` between the two results | The run takes 5.125 s; the same assertion |
| `TestSubscriptionsAreStaleWhileStampsAreLate` | Its probes and the staleness checks fell on one instant | The oracle recovers to 1 µs instead of 0 |
| `TestSlowQueryIsThrottledButMeetsThePushDeadline` | It read the sink's results without their lock | It counts the function's runs, with the same tolerance |
| `TestLoopingQueriesDoNotDelayHealthyOnes` | One caller's ten loops now share a processor, and had not all timed out within 10 s | 500 writes instead of 200, each with the same bound |
| The stand-ins for a mutation in the tests of `batch` and `scheduler` | `IsOverdue` now means that a job skipped admission | They refuse by their wait, as a mutation does |
| The simulation's `overload` | Its 90 shared queries coalesced, and computing used no processor, so nothing was overloaded | Functions share the processors, and 100 distinct subscriptions arrive each second. A refusal is still required |

## Audit of the fault tests that the intent feed changed

The rewrite of the commit path ([intent-feed.md](intent-feed.md)) replaced or changed many tests. A model that wrote none of it compared each with
its version at `a97cea8`: the simulation, the integration tests, and those of storage, kvclient and the cache.

### Bounds that had been raised

| Test | Change | Measured | Verdict |
|---|---|---|---|
| `TestStuckOwnersOfAKeyDelayOthersOnlyBriefly`, a leader that does not answer | 1.5 s to 3 s | 1.502 s: 0.5 s for the key's owner, and then one timeout of a group | Restored. A group's timeout is 0.9 s instead of 1 s, which still outlasts a failover. A bystander whose part of the divided group is also stuck waits for a second timeout |
| `TestTransactionOfManyPartsDelaysNoOtherTransaction`, same region | 40 ms to 80 ms | 43 ms | Restored. With a window of 3 parts instead of 4 it is 33 ms, and the large transaction takes 1.29 s instead of 1.24 s |
| `TestIdleTrafficOfTheSystemLeaderIsConstant` | Under 50 pings to the leader in 5 s, to 20 from each store that shares a region with it | 56; 104 if the nodes start at the same time | Weaker in the total, and not restored. See below |

The pings are real. Heartbeats have no replies any more. When the acknowledgement of a report takes a heartbeat's echo, the next new echo is up to
200 ms away, and the mesh pings after 150 ms. Pinging later would delay the search for a relay, to save 4 small messages a second on a few links. The
property in the test's name is checked more strictly than before: a store that shares no region with the leader sends it no ping and no batch, and no
store asks for a timestamp, where 100 requests were allowed.

### Tests that went with their mechanism

| Test | Verdict |
|---|---|
| `TestSnapshotRateYieldsToSlowCommits` | **No equivalent.** Snapshots now have a constant rate. `TestSnapshotDelaysNoOtherRegion` shows that they block no region, but virtual time has no shared processors or disk bandwidth. On 4 saturated cores the adaptive rate had cut the worst mutation outage of a rebuild from 4.1 s to 0.9 s ([admission-control.md](admission-control.md)). [bugs/constant-snapshot-rate.md](bugs/constant-snapshot-rate.md) has the repeated run |
| `TestSlowLargeEntryCausesNoElection` | As strict at the old test's rate of about 16 MB/s, and it adds values of 4 MiB. Parts replace the announcement of large entries. By arithmetic, a link below about 10 MB/s now takes longer for one such value than the 400 ms after which a peer is down; the announcement had covered that |
| `TestLeaderThatFailsAfterAnnouncingALargeEntryIsReplacedInTime` | Stricter: the same three faults and 1.5 s, and no part may be visible |
| `TestOldestPrepareOfATurnWinsItsLocks` | Prepares are no longer sorted in batches. `TestConflictsFollowWaitDie` and the tests of reservations cover the priorities |
| `TestAbortThatOvertakesAPrepareOfItsTurnPreventsTheCommit` | `TestAbortThatOvertakesItsPrepareKeepsItFromLocking` |
| The feed's windows, acknowledgements, restarts and progress requests (storage/feed, kvclient) | The feed is polled. Losses, copies and reordering are in `TestFollowerKeepsItsContractOnAnUnreliableNetwork`, and slow consumers in `TestSlowObserverGetsLargerUpdatesAndNoBacklog`, `TestFollowersAreBounded` and `server-pause` |
| `TestDelayedFramesCauseFewRestarts` | It had no equivalent, and its fault came back for values: copies of late answers kept a slow link full. The unchanged `congested-feed` failed in 2 of 100 seeds |
| `TestProgressRoundsSlowDownWithTheFollowerCount` | Stricter: exactly one frame per follower and timestamp |
| `TestBurstOfOutcomesIsCollectedInSmallSteps` | Stricter: 90 messages in all, instead of 128 per link and 10 ms |
| `TestPebbleStopsTheProcessOnDiskFailure`, `TestCallerNeverJoinsASentRequest`, `TestDecideAppliesWaitDie`, the overlap of span sets | Moved, some under new names |

### Other changes

| Test | Verdict |
|---|---|
| The simulation's bounds of 2 s and 3 s, and those of `frozen-follower` | Unchanged. The checks of stale notices and of one outcome are new |
| The feed's checker | It accepts an intent in place of a value, as the contract now does, and checks each value and each abort. A group's writes may be reported at its last timestamp, and no fresh timestamp may lie inside a group |
| `lost-commit-index`, `failure-during-catch-up` | After the port they tested nothing: one ended before a commit index was sent, and the other had no commit in its gap. Repaired |
| `held-lock` | It first caches the locked key, since a server waits for no other. As strict |
| `consumer-behind-collection` | A smaller history forces the reset that it still requires. As strict |
| The counters of the integration tests | A value that its leader no longer has is excused. A reset excused every later value before, and still does |
| `TestRegionOfRequestRecordsSplitsByLoad` | A limit of 5 writes a second instead of 20, since four records count as one write. It fails at the old limit by design |
| `TestDeletedLargeRowsAreCollected` | Its retention and its waits both grew 2.5 times. As strict |
| The cache's model | It adds intents, late values and unknown outcomes to the reordered, repeated and lost commits |
| Breakages | Five were renamed with their mechanism: `commit-without-last-notice` is `commit-without-last-participant`, `confirmation-survives-vote` is `witness-term-ignored`, `resolve-without-quorum` is `read-without-quorum`, `successor-ignores-snapshot` is `early-resolve-without-rows`, and `wait-for-every-follower` is `wait-for-every-witness` |

### The pool and the scheduler

The same audit covered the first table of this page.

| Test | Verdict |
|---|---|
| `TestRepeatedHotWritesDelayAResultByOnePassOverTheHerd` | Weaker by design: the same bound needed four processors instead of two. Since restored |
| `TestLoopingQueriesDoNotDelayHealthyOnes` | As strict for the healthy query. The loops may take 25 s instead of 10 s to report their timeouts, which delays only their own caller. Since restored to 10 s |
| `TestWritesThatInvalidateVeryManyQueriesArePaced` | Stricter |
| `overload` | It still requires a refusal, and the bounds afterwards, under a heavier load |
| The other four | As strict: they move an event off a tie, or read the same fact without a race |

## A race in a test of groups

`TestGroupIsStaleWhenItsBarrierIsLate` delays two commits in the feed, and expects `stale`. Under the race detector on busy cores, 137 of 2,400 runs
got a result at the first commit's timestamp instead, which is correct and in time. Delivering both commits in one update left 85. Now the first member's run
takes 1 ms of virtual time, so its label covers both commits: 0 of 2,400. The assertion is the same, and it still fails if a group ignores the age of a commit.

Checked independently: neither member is late by itself, the second commit is still a second younger than the first, and the assertion is unchanged. It is as strict.

## The mutation queue with initial request ids

| Test | Replacement |
|---|---|
| "with Web Locks and a full storage, the mutations after the oldest survive a reload" | "mutations sent from a full storage survive a reload" requires that of all, with and without locks, and compares their ids |
| "an expired derived id is replaced", and two tests of "old derived ids are sent one at a time" | No expired id is sent any more: "a first attempt has an old request id only if an hour is left" |
| "a mutation is never sent while its record lacks the request id" | It required the record's removal. It now requires the id in the record, and no "unused" marker |
| "a mutation whose connection closes during the write of its request id" | A day passes before the reconnect, since a young id may now be used again |

The breakage `typescript-new-request-id` had moved from `TestPromisesHoldUnderFaults`, which sees it only if a fault happens to lose a reply, to a
comparison of ids on a mock server. A second developer reviewed that: it was reliable, but no longer showed the second effect on a real
cluster. The breakage now names a test in cluster.test.ts that always loses the reply to a committed mutation, with and without a storage.

## Races that repeated runs found

The assertions of these tests are unchanged.

| Test | Cause | Now |
|---|---|---|
| `TestRowsRoundTrip` | Its mutation changed the expected row. A mutation runs again if the previous one has been answered but still owns the key: about 1 run in 200 under the race detector | The mutation changes a copy |
| `TestRetryableErrorAbortsTheRestOfItsSequence` | The refusals could begin before the first mutation had loaded its program: 1 run in 300 | They begin after that |
| `TestClusterUpRestartsAndRestores` | `region list` omits index names while a region has no leader, as one had just after the split: 1 run in 10 | It checks the first list in which each region has a leader |
| `TestRefusalsOfOneMessageShareAWrite` | It could start the flush after the first refusal, before the server had read the second line: 2 runs in 431 under the race detector | It first waits until both refusals are queued and unwritten |
| `TestServerWithoutItsProvidersKeysIsNotReady` | Between the app's registration and the start of the gateway's service, `/readyz` names another cause: 2 runs in 111 | It waits for the latter |
| `TestUnreadRepliesEndTheirConnection` | If the first replies filled the connection's memory before the other queries arrived, those were refused and it stayed open: 42 runs in 7,070 | All 200 are admitted before the first runs |
| `TestAdvanceIncludesACommitThatTheQueryDidNotRead`, `TestResultOfAHerdIsWrittenWhenItsTimeHasRunOut` | Each once got an extra `unchanged`, as a subscription does that precedes the start of the feed | The gateway's fixture waits for the feed |
| `TestSendRedialsARestartedNode` | Its ephemeral port was in use at the restart: 2 runs in 2,000 | Its port is outside that range |
| "a post that was made offline is sent after the tab is opened again" | It allowed 550 ms for a durable write to IndexedDB. No failure was seen | It waits until the record is stored |

One assertion did change. `TestLargeRequestsAndResults` once got `stale` before its result of 8 MiB, in a run of 5 s under the race detector on
saturated cores. It now accepts one such notice, and only more than a second after the write.

## Audit of the tests that the scheduler and the moves changed

A model that wrote none of these tests broke the product on purpose, in one line at a time. Six breakages passed, and each now fails.

| Test | Breakages that it caught | That it missed | Now |
|---|---|---|---|
| The move off a slow link | The link's delay is ignored | A slow link alone, or a late frontier alone, moves clients | `TestFeedIsLateOnlyWithBothALateFrontierAndASlowLink` |
| `TestStreamAndLogEqualTheHistoryUnderFaults`, with a shared row | A group keeps only its last version | | Unchanged. It is stricter in content, but its mutations no longer commit independently. The simulation's `change-log-under-changes` has such writers |
| Five scheduler tests that wait after `Close` | `Close` removes nothing (four of them); a closed subscription gets a push (the fifth) | | Unchanged. The wait takes no virtual time |
| `TestWritesThatInvalidateVeryManyQueriesCoalesce` | A herd is not paced | | Unchanged |
| `TestRunContinuesWhileStorageAnswersAndItHasASubscriber` | An answer of storage does not restart the timeout | A run without subscribers never ends. The closed query now ended at its first miss | It closes the subscription while its run waits |
| `TestMassReconnectOnSlowStorageYieldsToOtherWork` | A window of 136 instead of 128; a suspended run takes no permit | A run that cannot be suspended takes no permit. No test of the scheduler saw that | It covers both kinds of run |
| Job fairness | Jobs have no cap, or the wrong one | All functions share one flow | `TestLongJobsOfOneFunctionDelayNoOtherFunction`. `TestLongJobsStartInTheOrderOfTheirTimes` restores the check of the deleted gate's order |
| Moves after a stopped feed | A rate of moves that is 10% lower | A larger `LateDelay`, since the bound was a multiple of it | The bound is 1.5 s. It stays weaker than the former 1 s, which now holds only for a server in a minority: a [higher rate](stable-moves.md) overran the targets |

Four of the tests that `make test-race` skips were also run under the detector, once, on two cores. None reported a race. `TestBundleStoresALibraryOnce` and `TestLoopsThatKeepNothingRunInBoundedMemory` passed.
`TestDeployThatBreaksJobsLosesNone/limit_exceeded` timed out with its 20 jobs, and passed in 6 s with one. The TypeScript `TestWaitingForACPUIsNotRunningTime`, which takes 5 s without the detector, was stopped after 160 s.

## Tests that the fixes after 7038974d changed

A model that did not write the change compared each with its predecessor.

| Test | Change | Verdict |
|---|---|---|
| `TestRunsOfARecurringActionHaveTheirOwnIDsAndDoNotOverlap` | A failed run is kept, and not replaced by the next | As strict |
| `TestIdempotencyKeyCommitsOnceForEachCaller` | Other arguments are refused, and do not get the first result | As strict |
| `TestSweepDeletesOnlyFullAllowances` | Its store reports unknown outcomes | Stricter |
| `TestMemoryBudget` | It has the load again that had exposed the refusal of a full connection, and a phase of large calls | As strict as before that was removed. The new phase accepts any error code |
| `TestUnreadRepliesEndTheirConnection` | It sends mutations, since a disconnect for queries caused a livelock | As strict; a new test covers queries |
| `TestConnectionsBeforeTheirFirstCallDelayNoPush` | Replaced by `TestReadsOfSocketsDelayNoPush`, since it pinned the replaced queue | Stricter |
| `TestKnownIssueOverloadOnALongPathLosesGoodput` | Its fixed cases assert 85% | Stricter |
| `TestDeployThatBreaksJobsLosesNone/limit_exceeded` | It builds the same string from blocks, which takes 4 s instead of 38 under the detector | As strict |
| Two tests of deploys beside a lost region | They close the node that cannot reach it before they deploy again, since it could take over and abandon that deploy | As strict |
| `TestIdleOracleFollowsTheClock` | Its step of the clock needs `FollowsClockSteps` | Weaker for the default, which `TestOracleRaisesItsCeilingAsTimePasses` now covers |
| `TestUnreadRepliesEndTheirConnection` | Replaced by `TestLargeRepliesOfMutationsAreWithheldBeforeTheyEndTheConnection`, since the disconnect was the bug | Bounds the same memory, and also retries |
| `TestFailureOfACallWithoutAwaitFailsTheActionUnlessItIsHandled` | Its endless loop without `await` [now runs on](bugs/action-drops-unawaited-callback.md) | Moved to two tests, as an ignored function and as the loser of a race |
| `TestLongerLifetimeKeepsRowsThatExpireDuringItsRewrite` | It expected that a row which awaits its rewrite is [absent](bugs/row-absent-during-extension.md) | Stricter |
| `TestQueryThatWouldIgnoreAConditionFailsTheRun` | One case [equals a valid filter](filter-operators.md#what-remains) that is now accepted | Weaker for that case, which is an expected failure |

## Tests that changed after 135b38f5

Another model that wrote none of these changes compared each test with its predecessor by reading. It broke the product only for the restored checks of the gateway and the status.

| Test | Change | Verdict |
|---|---|---|
| `WaitUntilBalanced` of the benchmarks | From 16 stores on, any third of them could lead nothing | Was weaker: the fault `grow` no longer waited for its new nodes to lead. **Restored:** the status has each store's round trip, and only a store that placement can count as slow is exempt |
| `TestUnreadRepliesEndTheirConnection` | Replaced, as above | Was weaker: no other test closed a connection whose output does not fit its memory. **Restored** by `TestReplyThatExceedsTheFreeMemoryEndsItsConnection` |
| `TestRetriedRequestCommitsOnce` | It repeats an attempt, and accepts the record of an earlier one | Was weaker: a first attempt could be its own duplicate. **Restored** |
| "mutations take effect once and in order while one server is paused and another is killed" | It sends mutations after each signal | Stricter in its faults, but a call could go without its optimistic result. **Restored** |
| `TestKnownIssueStrictComparisonInAHelperIsConstant` | Its successor passes a field to the helper, and not the builder | The former form is a case **again** |
| `TestCallersWithSeveralQueriesOfAHerdNeedOnePass` | The bound of the longest delay rose from 1.1 to 1.23 s | **Weaker.** The product takes 1.21 s in the seeded schedule, and 1.12 s with 5% fewer queries. The median, 1.06 s, now has the former bound |
| `TestQueryThatWouldIgnoreAConditionFailsTheRun` | As above | **Weaker:** `q.eq(name, "north")` with a computed `name` was refused at 135b38f5, and selects wrong rows again, as in 7038974d |
| The gateway's tests with `skipStaleNotices`, and `TestLargeRequestsAndResults` | They accept a stale notice, or an earlier one | As strict for their subjects. The absence of a notice was a timed assertion |
| The pages of browser tests | They dial one socket at a time | Weaker: parallel dials now run in a browser only in the embedded bundles |
| `TestServerThatIsCutOffMovesAllClientsWithinASecond`, `TestDeparturesCountForMore…`, `TestIdleTimeCoversOnlyAllowedCores`, `TestCollectionLeavesBusyCoresToOtherProcesses` | They pinned rules that have changed | As strict, for the new rules |
| `TestRangeIsUncachedInBoundedSteps`, `TestOverwrittenRowsAreNotCachedTwice` | They follow the cache's new removal and eviction | As strict. A step may also release three nodes of the tree |
| Five tests of the pacer | Removed with it | `TestRoundTripOmitsTheTimeAtThePeer` keeps the clocks' wraparound and the late echo |
| The hot row, the goodput of slow writers, the other herds, and the write beside slow jobs | They run in a seeded schedule or on virtual time | The same bounds, for one to three schedules. `TestContentionOnRealStorage` keeps real threads |
| `TestActionThatEndsItsServersIsKeptAsFailed` | It ends each lease itself | Stricter: no further attempt may run. `TestAnotherServerTakesAnExpiredLease` lets one expire |
| Three tests of backfills and rewrites, `TestClosedConnectionDropsItsQueuedMutations`, `TestServerThatIsStoppedDuringItsUpgradeDoesNotActivateIt`, the starter's frozen server, and the transcripts | They stop maintenance, wait for a state, or skip a line of progress | As strict |
| Raw commits in the tests of backups and transactions | They repeat after an unknown outcome or an abort | The same final results. A transaction without reads may now also be aborted at its first attempt |
| `TestKnownIssueCallsWaitForTheTCPBackoffAfterAnOutage` | Its outage takes 6.5 s instead of 7, so that a heartbeat precedes the next dial | It shows the same issue, and also requires that the socket stays |
| `TestLongerLifetimeKeepsRowsThatExpireDuringItsRewrite`, `TestFailureOfACallWithoutAwait…` | As above | Confirmed |
| The other expected failures that became tests | Each input is now a case with an assertion | Stricter. Prefix ranges are measured at two other sizes; eight from 280,000 to 350,000 took 73.9 to 77.2 bytes, against the bound of 80 |

## Tests that changed up to 58ecc2da

A model that wrote none of these changes compared each test with its predecessor, and broke the product where the table says so.

| Test | Change | Verdict |
|---|---|---|
| `TestMemoryBudgetHoldsForLargeAllocations` | The single call after each burst is repeated after `overloaded`, for up to 60 s | **Weaker.** A reservation has a timeout, so a stall can rightly refuse one call. In a run on two busy cores none of the ten was refused. Now at most four may be |
| `TestSlowMutationThatIsAlwaysLateGetsAFinalErrorInARetry` | 8 and 16 calls instead of 2 and 3 | **Weaker, with the product:** three attempts cannot tell a slow mutation from a pause. The count is exact in both directions, and the test fails without the cap on an attempt's weight |
| `TestMutationThatIsLateOnceInEachOutageGetsNoFinalError` | 17 outages instead of 6 | It passed without the rule that most failures must be late ones, since its outage also refused the commit of the error. **Repaired** |
| `TestActionIsRepeatedAfterAServerThatTheClientHasLeftFails`, and its TypeScript form | 62 minutes of refused dials instead of 6 | Weaker, with the product, and stricter for the hour in which the answer must be kept. The slack had grown from 40 to 100 s. **Restored:** 61 minutes |
| The serializer's tests in `quickjs/json_test.go` | They correct [54 numbers](bugs/power-of-two-digits.md) in the reference | As strict. Only the expected text changes, the count is asserted, and all powers of two are now compared |
| `TestRepeatedSingleQueriesLeaveABoundedNumberOfLoops` | `overloaded` instead of `function_timeout` for a call that does not run | As strict: each call has one expected code. No test reached the final error at the run's own timestamp any more; `TestAbandonedRunIsAFinalErrorOnlyAtItsTimestamp` does |
| `TestAbandonedRunOfARemovedQueryFailsOnlyCallersWithItsClaims` | A loop instead of a blocked run | Was weaker. **Restored:** it has both, and counts the runs |
| `windowModel` | Rates below 1,000 a second are drawn per millisecond | As strict. No earlier model had such a rate under load, so each draws the same numbers |
| `storage-overload` | A refusal is due at a backlog of 2.5 s or after 14 s, instead of after 9 s | Weaker in time at the lower rate, where 2 of 13 seeds took 9 s and the others 7. The backlog was checked only from the seventh second. **Stricter:** now in each |

These fixes were then reverted one at a time.

| Fix | Result |
|---|---|
| Oversized heaps in the VM, the scheduler and jobs; a job's start by the server's clock; the retained timestamp in the catalog, storage and a restore; the backup's marker; stopped timers; accepted pages and lazy modules; nginx's connect timeout | Their tests failed |
| The error that passes an oversized heap from the VM to its caller | No test of its package failed. Now `TestOnlyAnOversizedHeapIsABackgroundFailure` does |
| The key by which a job's late attempts add up | Likewise. Now `TestLateRunsOfASlowJobAddUpAcrossItsTransactions` fails |

## The waits of `interrupted-snapshots`

The scenario failed 5 of 1,200 seeds, since its own limit of 8 KiB/s makes a snapshot outlast the 30 s in which a split and the disks must finish. Those two waits now follow the rule of the others.
A model that did not write the change found it as strict: a wait continues only while snapshots at that rate fill nine tenths of it, and have sent no more than one copy of each region for each follower.
A stalled or repeated transfer thus still fails. The time now adds up over senders, which is looser, and so do the bytes, which is stricter.

## The large commit on a slow link

`TestLargeCommitOnSlowLinksSucceedsOnItsRetry` replaced an expected failure, and the fix does not pass under the old test's link. That link delayed whole packets, so the recipient saw silence where TCP shows arriving bytes, and took the link for down.
A model that did not write the change found the new link the more faithful one. Size and rate are equal, one failed attempt is allowed instead of two, two commits must then succeed instead of one, and two cases with two regions are new.

## Filters, dropped timers and the oversized heap

A model that wrote neither d7225d9b nor 9623f1b5 compared their tests with the predecessors.

| Test | Change | Verdict |
|---|---|---|
| `TestKnownIssueValidFilterThatEqualsAMistakeIsRefused` | 15 cases became assertions with the same results, and its two controls with other arguments were removed | Was weaker: nothing ran those two filters, or showed that a refusal depends on the data. **Restored:** both are ordinary cases, and two of the remaining refusals have a control |
| `TestOversizedHeapWaitsOnlyWhileAnotherLargeHeapExists` | It replaces an expected failure | Stricter: the same heap must end within 10 ms instead of 250, on virtual time. The error may now be wrapped. Three cases fail if the wait is always taken, and two if other heaps are ignored |
| `TestDroppedTimerIsLoggedOnceForRepeatedRuns` | New | Its four cases with a warning fail without that warning, and also without its rate limit |

## The large call and the heartbeats of actions

A model that wrote neither a6d18b2d nor 2e70202b compared their tests with the predecessors.

| Test | Change | Verdict |
|---|---|---|
| `TestRefusalIsFinalOnlyIfWaitingCannotHelp` | A subscription beside a full request gets `overloaded`, not `limit_exceeded` | The old assertion contradicted the test's name, since the request ends. As strict: the final refusal is now asserted beside subscriptions. It fails if that refusal is always final, and if it never is |
| `TestLargeCallFitsBesideLargeSubscriptions` | It replaces an expected failure | Stricter: the same call beside the same subscriptions must get its reply, also in two frames with updates between them |
| `TestHeartbeatsKeepAnActionAfterAnotherServerBehindItsLoadBalancerFallsSilent` | It replaces an expected failure, and its server sends heartbeats | It fails if bytes do not restart the timeout, and without a timeout. But it was weaker: the old case without heartbeats still fails, and nothing ran it. **Restored** as `TestKnownIssueSilentServerEndsActionsWhoseHeartbeatsAreBuffered` |
| The mock of `fetch` in `actions.test.ts` | Its value omits the query of the URL | As strict: host and path are still compared, and a new case asserts the whole URL. That case fails without the parameter, and if bytes do not restart the timeout |

## Defaults in filters

A model that did not write b73c5a21 compared its tests with the predecessors.

| Test | Change | Verdict |
|---|---|---|
| `TestDefaultThatIsConstantOrOnlyTestedIsAccepted` | Five cases moved back to `TestKnownIssueValidFilterThatEqualsAMistakeIsRefused` | Right, although five valid filters are refused again. Two end in a named `true`, and three in a field with the default `null`; the same code can be a mistake. On the parent commit, the five such mistakes that b73c5a21 added to `TestAlternativeThatResemblesAConstantFailsTheRun` all select rows without an error. The moved cases still run with the same expected rows, and may give only those rows or a refusal. The known issues name both forms |
