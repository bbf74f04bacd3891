# A large personalized herd missed the 2 s bound while processors were idle

**Found by** the benchmark `hot`.

**Symptom.** `hot --preload 1 --variants single,repeated --results personalized --functions typescript --subscription-servers 12` on 32 idle cores, which all servers and the generator share. The last delivery of `repeated` took 2.65, 4.14 and 2.81 s at 1b37fe2, and 2.69, 2.92 and 2.94 s at 9c81c87, in alternating runs. The host withheld 54 s of CPU from the run of 4.14 s. The bystander bound was missed in one and two of the runs.

**Cause.** There are two. A herd got half of a server's processors even if the others were idle. That does not explain the run above, where each of the 12 servers counted 32 processors as its own: a pass of 200,000 runs
of 150 to 200 µs [needs that whole machine](../hot-writes.md) for about 2 s.

**Fix.** A herd's runs also take idle processors, while no job is long. A job that is due comes first after each, and a process that loses its processors to others sees long jobs and falls back to half.
The re-runs of a caller that has used 25 ms stay within that half.

One server on two cores of its own, with 16,667 TypeScript results beside the load of `--scale 0.01`, one run each on a busy machine:

| In ms | Single: last delivery | Bystander p99 | Repeated: last delivery | Bystander p99 |
|---|---|---|---|---|
| Before | 5,828 | 47 | 6,047 | 51 |
| After | 2,960 | 39 | 3,413 | 62 |

On 4 oversubscribed cores (two servers, `GOMAXPROCS=32`, 16,000 results), two alternating runs showed no difference: 2.8 and 2.9 s before, 3.8 and 2.5 s after. The run on 32 cores has not been repeated.

The restored test then failed once in 30 runs under the race detector, with 1.2 s against 1.1 s. That did not recur in 760 runs, some with injected delays, so its cause is inferred: a pass resumed at a cyclic index, and a query that
one pass had skipped could go to the end of the next. A pass now queues the oldest label first, and a run whose frontiers lack the newest write prefers the one before. It then passed 300 runs under the race detector. The figures above precede this change.

**Cost.** A pass sorts its queries. While a herd uses all processors, the runtime polls the network only every 10 ms.

**Test.** `TestRepeatedHotWritesDelayAResultByOnePassOverTheHerd`, again on its original two processors.

## That fix broke the promise of half of the processors

**Found by** a review of it against the documents: every herd took all idle processors, also one that was in time on half.

One server, 16,667 results, `--scale 0.01`, one run each on a shared machine. Last delivery and bystander p99, in ms:

| Functions and cores | Half: single | Repeated | All idle: single | Repeated |
|---|---|---|---|---|
| Go, 2 of its own | 1,758, 68 | 1,553, 150 | 1,456, 68 | 1,370, 99 |
| TypeScript, 2 of its own | 7,828, 46 | 8,142, 49 | 4,204, 46 | 4,333, 66 |
| TypeScript, 4 shared with storage and the generator | 3,491, 56 | 4,129, 37 | 2,520, 38 | 2,676, 68 |

Bystanders keep their 250 ms either way. Undoing the fix was rejected, since a herd that is late would take up to twice as long.

**Fix.** A herd takes idle processors only while its queue, at the mean time of its recent runs, would not be done on half of them within 1 s. With 500 ms of throttling, that is when its results become stale.

**Test.** `TestHerdThatIsInTimeGetsHalfOfTheProcessors`.

**Open.** A herd that half of the processors cannot re-run in time must break one promise, and the 2 s come first: `TestKnownIssueLateHerdTakesOverHalfOfTheProcessors`.
One that all of them cannot re-run in 2 s is late under any schedule: `TestKnownIssueHerdBeyondTheProcessorsMissesThePushDeadline`.

A later profile of 16,667 Go re-runs on three cores showed no waste that a small change removes. The function had 32% of the server's CPU, the writes to sockets 19%, and registration, the only serial step, 6%.
The check for [reflection](reflection-saw-origin-of-field.md) had 3%. Waits for mutexes were 0.7 s beside 8.9 s of CPU.

**Later.** The [fair queue](../fair-queue.md) gives a herd all idle processors (`TestHerdTakesIdleProcessorsAtOnce`). The promise of half of them, and its tests, are gone; the second case stays open.
