# One fair queue

## Problem

The [queue by due times](run-queue.md) had grown to eleven rules: a virtual clock, two spare halves, a late flow, four levels, function classes, the admission
window, a charge for slow runs, two throttles and a backlog flow. Each had been added for one failing case. Herds were recognized by sampling three of their
queries. A herd left half of the processors idle until it was a second late, so cheaper runs did not end it sooner. Three known issues came from the rules themselves.

## Options

| Option | Verdict |
|---|---|
| Start-time fair queueing | Virtual time stands still while new flows arrive, and a heap costs more than a ring |
| A flow for each commit | One caller gets a share for each commit that it makes. With a queue for each hot write, the first queries run twice before the last have run once |
| A queue for each hot key | Each claim writes other keys, with the same readers |
| Weights alone, without admission by delay | A mutation costs about 40 µs and causes 700. No fixed weight suits both Go and TypeScript |
| **Deficit round robin in a tree: class, function, caller, connection** (chosen) | Constant time for a job. Herds need no identity: they are classified by size |

The first four were rejected by argument. The admission window stays, and one cap on long jobs. Nothing is throttled: a queued query coalesces its changes.

## What failed

Tests on the virtual clock found the first three rows, and benchmarks the rest.

| First version | Evidence | Now |
|---|---|---|
| A caller's turn lasted until its time was used | Under a write every 10 ms its queries ran twice in a turn, and a pass of 1 s took 2 s | A turn covers the jobs that waited when it began |
| Each class of new work left the ring while the window was full | The order was lost, and resumes took every permit | They have a common parent |
| No bound on a caller's blocked re-runs | 10,000 of them used up the workers of new work | The bound of herds applies |
| A caller could take all processors once one of its jobs had been short | Four loops took four processors, and another caller's query waited 9.5 s | Half, except in a herd |
| A caller that overdrew its turn skipped rounds | A preempted worker looks like a costly job. The last delivery of repeated hot writes took 2.4 to 4.1 s instead of 0.9 to 1.0 | Callers have no debt |
| Slow mutations started while earlier ones waited to resume | They held all 128 permits: bystander p99 1.7 to 1.8 s instead of 24 to 62 ms | Started work of a slow function ends first |
| The functions of mutations took turns | At five times the capacity, goodput was 566 to 2,350 commits/s instead of 3,422 to 3,711. Rare functions got every call admitted, and those cause the most pushes | Callers start in order of arrival, [from a wait of 500 ms on](collector-cost.md) |

## Result

`hot --subscribers 70000 --herd-sockets 7000 --subscription-servers 2 --results personalized` with Go functions on 12 cores of a quiet machine, three alternating runs:

| Last delivery, then bystander p99, in ms | Eleven rules | Fair queue |
|---|---|---|
| `single` | 923 to 1,188; 38 to 89 | 625 to 678; 38 to 57 |
| `claim` | 1,075 to 1,111; 29 to 41 | 744 to 846; 46 to 62 |

Those runs preceded the last three fixes. Three more alternating runs followed them. Their second column also has [patching](patching.md) and the freshness lease:

| | Eleven rules | Now |
|---|---|---|
| `repeated`: last delivery; bystander p99, in ms | 983, 876, 881; 123, 32, 29 | 1,375, 542, 478; **516**, 89, 79 |
| `overload --scale 0.04 --factors 5` on 4 cores: commits/s | 3,052, 3,831, 3,459 | 4,400, 5,264, 4,881 |
| `neighbor --neighbors slow-mutations` on 8 cores: bystander p99 in ms | 69, 40, 38 | 44, 28, 31 |

One run missed the bound of 250 ms. Its cause is unknown; servers, storage and the generator shared 12 cores, and the herd left none idle.
In the earlier runs, one row took 10,431 to 10,543 commits/s against 10,449 to 10,598, and four other neighbors had a p99 of at most 153 ms against 155.

## Cost

- A herd under repeated writes uses every idle processor, where it used to pause.
- A herd leaves no processor idle, so the runtime polls the network later, and bystanders wait longer beside it.
- First runs take turns with late re-runs instead of waiting for them.
- Without a token, nothing tells one client with many connections from many clients. Such a client delays the others at its address by one round of its connections.
