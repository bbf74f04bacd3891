# A large personalized herd missed the 2 s bound while processors were idle

**Found by** the benchmark `hot`.

**Symptom.** `hot --preload 1 --variants single,repeated --results personalized --functions typescript --subscription-servers 12` on 32 idle cores, which all servers and the generator share. The last delivery of `repeated` took 2.65, 4.14 and 2.81 s at 1b37fe2, and 2.69, 2.92 and 2.94 s at 9c81c87, in alternating runs. The host withheld 54 s of CPU from the run of 4.14 s. The bystander bound was missed in one and two of the runs.

**Cause.** There are two. A herd got half of a server's processors even if the others were idle. That does not explain the run above, where each of the 12 servers counted 32 processors as its own: a pass of 200,000 runs
of 150 to 200 µs [needs that whole machine](hot-writes.md) for about 2 s.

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

**Cost.** A pass sorts its queries. A herd may now use more than half of the processors. While it uses all, the runtime polls the network only every 10 ms.

**Test.** `TestRepeatedHotWritesDelayAResultByOnePassOverTheHerd`, again on its original two processors.
