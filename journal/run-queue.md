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
  reads are flows. Jobs that are not due, and jobs that have run for 5 ms, share half of the processors. The flows of callers have one such
  half, and all others another.
- **Classes.** A function that is slow for every caller has at most that many long runs, plus one. While its queue is 3 s late, it gets no
  new subscriber.
- **Admission.** Mutations and first runs start only when no other job is due, and while fewer are in progress than ended in the last 100 ms (at least 128).
  That is Little's law. One that lasts twice the mean of the successful ones (250 ms to 2 s) stops counting, so a region that is down keeps nothing else out.
  A mutation that has waited 2 s is refused.
- **Admitted work.** A caller has a second flow, exempt from admission, for its mutation retries and the re-runs of its slow queries. Both flows use one share.
- **Throttling.** A query or a herd that changes all the time waits in proportion to its cost, for at most 500 ms.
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
  computed at once. A job now waits for a processor again after it blocks.
- The large commit was not a matter of scheduling: the feed's task applied all its rows to the cache in one update. It now takes 512 at a time.
- I first refused subscriptions at half the wait of mutations, as before. At five times the capacity none was ever admitted, and their retries were
  as many as the mutations' (681,000 in 20 s). They now wait in the same queue.

`dispatch --scale 0.1` on 32 cores, three alternating runs, the new commit path with the old pools (`8f28b76`) and with this queue: claim p99 35, 44
and 75 ms against 21, 28 and 40 ms, at the same CPU.

## What the ported tests found

The fairness and overload tests of the old pools run on a virtual clock, so these figures are exact. Each row is one change.

| Fault | Evidence | Fix | Rejected |
|---|---|---|---|
| A query waited three times its last run, without a limit | After a run of 5 s, a commit that the run had missed was found, but pushed 15 s later | At most 500 ms, only after a re-run, and never before a relabeling | |
| The allowance of 100 ms throttled a short burst | 18 pushes in a second of writes to a query of 20 ms; over 20 are required | 250 ms | A factor of 2, which also raises the steady cost by half |
| A slow query's re-runs were new work of its caller | It missed commits while other callers kept the window full | The second flow | |
| One caller's loops took the spare half | A herd of 1 s became stale on the quarter of a processor that was left | Two halves | A larger share for herds: they would be due, and so keep mutations out |
| Permits expired after a fixed 250 ms | That admits 512 a second. Storage that serves 200 had a queue of 11 s | Expiry follows the mean duration, as TCP's timeout does. Failures give no sample, or the timeouts of a lost region would raise it | Expiry only once a younger permit has ended: a window full of stuck work needs a timer anyway |
| A deferred pass left a herd at an old stamp, and reordered it | With a pass of 1 s and a write each 100 ms, a result was 1.3 s old | Re-runs read the newest write (1.2 s in some runs), and a pass resumes where the last stopped (1.1 s) | Starting a pass only after the last: queries that are not scheduled get no stale notice |
| Waiting for a full class counted nowhere | Of 100 subscriptions a second to a function that serves 33, none was refused | Refuse by the class's delay | Refusing by the shared backlog, which also refuses other functions |
| A class's waiters looked like a late server when they returned to their flows | 6 of 160 mutations of a bystander were refused | That wait is not part of the admission delay | |
| Jobs that were only expected to be long kept their class slow | One long run limited a fast function for good | Only measured overruns count | |
| The limit of 256 blocked jobs was for the whole pool, which had 1,024 workers | Reads of slow storage left no worker for sockets | A limit per flow, and 16,384 workers | |
| A write job took 16 connections at once | One slow flush stopped the other 15 | Take one at a time, and keep a job queued for the rest | |
| Retries ran on tasks of their own | Nothing bounded the slow ones that ran at once | They are jobs of the caller's second flow | |

The second flow first had a share of its own. Two looping first runs and one looping retry then filled their function's class on 4 cores, and
`neighbor` measured 5,444 ms for another caller's query beside `looping-subscriptions`.

A group of mutations was first charged to the caller of its first member. That caller's looping queries then delayed every writer of the row
by 500 ms. An attempt that several requests depend on is now a flow of its own, limited by its class; they have each paid for a first run.
Doing that for every group failed too: a conflict makes a small mutation a group of one, so one caller's slow retries each got a share.

When callers and a herd both use their half, no processor is idle, and the runtime polls the network only every 10 ms. No benchmark
combines the two yet.

With all of these, `neighbor --subscription-servers 1 --warmup 4s --duration 15s`, one run with the generator on the same 4 cores of a busy machine:

| Bystanders' delay in ms | p99 | Maximum |
|---|---|---|
| `large-commit` | 92 | 177 |
| `queue-head` | 40 | 44 |
| `slow-mutations` | 44 | 51 |
| `looping-mutations` | 67 | 121 |
| `looping-subscriptions`, which includes queries of 80 ms | 125 | 125 |
| `large-arguments` | 75 | 88 |
| `oversized-query` | 29 | 38 |

Moving retries and groups into the pool costs nothing measurable. At 2,100 increments of one row a second (`contention --scale 0.01`, three alternating
runs), the answer's p50 was 5.8 to 6.8 ms before and 5.5 to 6.2 ms after, and its p99 28 to 35 ms and 24 to 27 ms.
