# Results were late without a stale notice

**Found by** the benchmark `hot` on saturated cores, and by an independent test of the clients on a slow link.

**Symptom.** `hot --results personalized --subscribers 60000 --herd-sockets 9000 --subscription-servers 1`, with all nodes on one core and the generator on three others: of 2.7 million late deliveries,
208,000 got their notice only after 2 to 3.2 s. Behind 100 kB/s, a claim that followed 100 changed results of 9 kB had neither a push nor a notice for 9 s.

**Cause.** The staleness monitor sees only scheduled queries, and only until they have a label. A result also waited in three other places:

| Wait | Fix | Test |
|---|---|---|
| A herd was marked, but its pass, one job of the pool for each 512 queries, had not scheduled it | A pass is a task of its own | `TestHerdBehindALateRunQueueIsStaleWithinTheDeadline` |
| A long fan-out ended the staleness of its early recipients, and later commits were not counted until it was over | The monitor counts them, and an outdated result is followed by a notice at once | `TestCommitIsPushedOrReportedAsStaleDuringALongFanOut` |
| An update waited behind the others of its socket, whose client heard no silence | After 400 ms there, its notice overtakes them in a message of its own | `TestUpdateThatWaitsBehindOthersIsPrecededByAStaleNotice` |

The same benchmark then had no notice after 2 s among 3.0 million late deliveries. That is one run each, and only the first also lost sockets. Which wait caused how many was not measured.

**Cost.** A client that downloads for over 400 ms sees the subscriptions that are waiting as stale. A subscription has 8 more bytes.

## The waits added up

**Found by** a review of that fix, which had rejected passing a commit's age to the gateway, and so timed each wait separately.

**Cause.** A result that left the scheduler after 1.4 s got another 400 ms behind other output. In the queue of low-priority writes it had no limit but the next heartbeat.

**Fix.** Each delivery carries what is left of the 1.5 s since its oldest commit, dated by the oracle's answers. When that has passed, a queued write becomes prompt, and a notice overtakes other output.

**Cost.** The two write queues that yield are scanned every 100 ms, and each delivery reads the clock. A commit is dated up to 500 ms too early.

**Tests.** `TestTimeLeftForASinkCountsFromTheCommit`, `TestResultOfAHerdIsWrittenWhenItsTimeHasRunOut` and the second case of `TestUpdateThatWaitsBehindOthersIsPrecededByAStaleNotice`.
