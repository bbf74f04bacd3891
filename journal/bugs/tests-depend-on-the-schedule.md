# Tests that depended on the schedule

- **Found by** CI, where `TestAnotherServerFinishesTheBackfill` failed once, and then by a search for other such tests. None was a fault of the product.

| Test | Cause | Fix |
|---|---|---|
| `TestAnotherServerFinishesTheBackfill` | The survivor's maintenance did the whole backfill while the deployer was descheduled. `Deploy` then reported nothing, and was never canceled. A delay of 2 s after the proposal gives CI's message. | Virtual time |
| `TestIndexIsBackfilledUnderWritersAndDeletedWhenDropped`, `TestRepeatedDeployWaitsForTheShorterLifetime` | The same, with the deployer's own maintenance | That is stopped first |
| `TestCallersWithSeveralQueriesOfAHerdNeedOnePass` | 1.11 s against a bound of 1.1 s, in 2 of 17 race runs | The simulation's driver, for all delays of herds; see below |
| `TestSlowWritersOfOneRowKeepTheirGoodput` | 50 to 64 commits a second by the order of simultaneous tasks, against a bound of 53 | The simulation's driver |
| `TestHotRowCommitsInGroupsWithoutStarvation` | Other servers overtake a descheduled caller: 1 of 88 runs with stalls of up to 30 ms | A simulated cluster |
| `TestWriteDoesNotWaitForAllSlowJobsOfItsRow` | Jobs overtake a descheduled writer | A storage node on virtual time |
| `TestActionThatEndsItsServersIsKeptAsFailed` | A lease of 300 ms expired before its request | The test ends each lease |
| `TestServerThatIsStoppedDuringItsUpgradeDoesNotActivateIt` | A sleep of 200 ms ordered two tasks | It waits for the state |
| `TestClosedConnectionDropsItsQueuedMutations` | The first mutation waited 2 s for the parsing of 16,384 others, and was refused | It starts first |
| `TestLargeRepliesOfMutationsAreWithheldBeforeTheyEndTheConnection` | Mutations beyond the admission window were refused after 2 s, so too few replies remained | None waits for the window |
| Gateway tests with large results | A result that is 1.5 s late follows a stale notice | They skip such notices |
| Transcripts of commands | The filter of progress lines, which follow 1 s of work, missed those with an estimate | The filter |
| Single commit attempts on real storage | A recovery aborts an attempt after 150 ms, and its outcome is unknown after 600 ms | They retry, as a server does |
| `TestSilentClientIsDroppedAndAnIdleOneIsKept`, `TestClientRefreshesItsTokenWithoutReconnecting` | A stall of a second made the idle client silent, or the token expire | Virtual time |
| `TestResetSparesAConnectionThatReceives` | After a stall the connection had really made no progress | The test passes the time of each reset |
| `TestAnotherServerTakesAnExpiredLease` | The first server could replace its own expired lease before it was frozen | It freezes with the commit of the lease |
| `TestClientsActionThatAGoUpgradeOvertakesCallsTheNewCodeOnce` | Its call of 5 MB computes for 6 s under `-race`. Beside 32 parallel tests on four shared cores it passed its timeout of a minute, in 2 runs | It is not parallel |
| `cluster.test.ts` | The first server had answered all pipelined mutations before its signal | Further mutations follow each signal |
| TypeScript tests that pause a node | A process runs on for a moment after `kill()` returns | They wait until it has stopped |
| Browser tests with a mock server | After a handshake of 380 ms, the page abandoned the socket that the test had accepted | One dial, as in Node.js |

**One bound changed.** A herd's delay is a pass (1 s) and the interval between passes (0.2 s). It stayed at 1.06 s only while the synthetic durations tied
exactly; with the driver's jitter it is 1.21 s. The test now bounds the delay with one query for each caller by 1.22 s, and requires that ten add at most 10 ms.

**The replacements detect their defects.** They fail without reservations or without queues (hot row), without predictions (goodput), and without turns (slow jobs).
The first simulated hot row passed without reservations, so one server now has a longer path.

**What found them.**

- Repetition at 3 processes for each core, with stalls of up to 100 ms, found nothing in 48,000 runs of Go tests.
- A runtime that stalls single threads for up to 1 s found most of the tests in real time.
- `synctest` fixes the time but not the order of simultaneous tasks. A bound on a measurement needs many runs under `-race`, or the driver.
  A shuffled run queue without `-race` showed the herd's failure in only 2 of 500 runs.
- A copy of testify that logs both sides of each comparison shows a narrow margin after a few runs. The narrowest is the run count of
  `TestBacklogOfSlowJobsRunsAtRecentSnapshots/of_many_functions`, which was 279 to 288 against a bound of 288. Most repeated runs had
  started at a snapshot that was already too old, so [the server now skips those](slow-job-backlog-outlasts-snapshots.md), and the count is 266 to 272.
- The 496 simulated clusters of package `storage` have equal traces with 2 and 32 processors.

**Still sensitive.** Integration tests that wait for a healthy cluster fail if syncs of 300 ms recur for a minute.
