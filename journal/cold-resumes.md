# First runs on a cold cache

## Problem

After a restart of all servers, 200,000 personalized TypeScript boards took 19 s to resume on 32 cores. On separate machines, a server resumed 4,000 Go subscriptions a second at half of its CPU.

## Changes

| Evidence | Change | Gain by itself |
|---|---|---|
| 57% of a first run was the creation of a VM. Each answer of storage ended more runs than the idle limit had VMs, and the next runs made new ones | VMs beyond the limit stay until they have been unused for half a second | Creation is 12% of a run. With the next row, the resume p99 fell from 19.4 to 10.1 s, one run each |
| Goroutine dumps had 100 to 360 runs waiting for a processor while half of the cores were idle. Workers started one at a time, each on a thread that had to wake | A job that blocks hands its processor to the next job | `BenchmarkBlockingJobs` on four busy cores, mean of six alternating runs: 58% of the processors computed before, and 65% after |

Letting twice as many runs resume as there are processors raised that to 69%. It was left out: while they run, no other job starts, so they would bypass the turns of the queue.

## What is left

The resume is now bound by CPU: all nodes spend 188 s on it, and 146 s with a shared subquery, which resumes in 8.2 s. A first run takes about 480 µs on saturated cores, three times a warm re-run.
About 450 runs of a server wait for storage at once, each in its own VM, so each run restores and uses a heap that is in no processor's cache; copying memory is a fifth of a run.
Ending a run at its first miss, and repeating it in a warm VM once the row has arrived, might halve that. The clients' first 2 s go to the restart and their backoff.
