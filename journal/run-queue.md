# One queue for a process's work

## Problem

At `a97cea8` a server had five queues (three pools of the scheduler, the gateway's rounds, and its bulk queue), three controllers that each
sorted samples into fast and slow, and 46 constants in the scheduler alone. Each threshold was a cliff: a herd of 4,000 queries cost more than one of
4,200. None knew who had caused the work, so 2,000 mutations of 60 ms from one socket delayed another user's write by 35 s. A storage node had one loop.

## Options

| Option | Why not |
|---|---|
| Keep the pools, and add one per caller | A fourth controller |
| Start-time fair queueing in virtual time | Each commit is a new flow. While new flows keep arriving, virtual time stands still, and no flow's second job runs |
| A due time computed when a job is added, from its predicted cost | 2,000 jobs arrive before the first has a cost |
| Preempt functions at their database calls | A Go loop makes none, and 500 suspended TypeScript runs hold 500 engines |
| One flow per function | The main query of an app exceeds any share, and would then rank below new work |
| **A virtual clock per flow, in real time** (chosen) | |

## Design

`batch.Pool` serves both tiers.

- **Order.** A job is due when its flow would reach it on a quarter of a processor. A commit's few re-runs, a herd, a caller and a region's
  reads are flows. Jobs that are not due, and jobs that have run for 5 ms, share half of the processors.
- **Classes.** A function that is slow for every caller has at most that many long runs, plus one.
- **Admission.** Mutations and first runs start only when no other job is due, and while fewer are in progress than ended in the last 100 ms (at least 128).
  That is Little's law, with no state but counts. One that lasts 250 ms stops counting, so a region that is down keeps nothing else out.
  A mutation that has waited 2 s is refused.
- **Rest.** A query or a herd that changes all the time rests in proportion to its cost, for at most 500 ms.
- **Output.** A worker flushes when it runs out of jobs. A second worker starts when a job has waited 200 µs.

## Attempts

`neighbor` at scale 0.01, 8 cores of a busy machine, one run each. Bystander p99 in ms:

| Caller | `a97cea8` | First version | With the fix |
|---|---|---|---|
| 2,000 mutations of 60 ms | 35,000 | 840 | 14 |
| 500 looping mutations | | 545 | 14 |
| 4 looping subscriptions | 4,700 | 97 | |
| 100,000-row commit (worst delay) | 3,300 | 652 | 79 |

- The first version did not count a job that waited for storage. Each of those mutations reads one row first, so 256 of them blocked, and then all
  computed at once. A job now waits for its turn again after it blocks.
- The large commit was not a matter of scheduling: the feed's task applied all its rows to the cache in one update. It now takes 512 at a time.
- I first refused subscriptions at half the wait of mutations, as before. At five times the capacity none was ever admitted, and their retries were
  as many as the mutations' (681,000 in 20 s). They now wait in the same queue.

`dispatch --scale 0.1` on 32 cores, three alternating runs, the new commit path with the old pools (`8f28b76`) and with this queue: claim p99 35, 44
and 75 ms against 21, 28 and 40 ms, at the same CPU.
