# Telling a long path from a queue

## Problem

The window of mutations aims at a latency above its *base*, the part that the load does not cause. The [earlier rule](admission-control.md#latency-that-the-load-does-not-cause) took the first steady latency of each backlog
for the base. That guess is wrong in every overload of storage, so it was capped at 250 ms, and a drain had to cut the window to 100 ms of its throughput to correct it. The three
[known issues](bugs/admission-limits-long-paths.md) followed: slow commits at the start of an overload, refusals on a path above the cap, and the goodput that deep drains cost.

## The rule

1. The base is measured at the end of each drain. A server with under 128 mutations in progress and no backlog measures it then too, so it usually has a base before its load rises.
2. A drain keeps two thirds of the throughput that the base allows. It becomes deep only once the latency falls below the base, which shows that the base was wrong.
3. Between drains, the base rises only in the first 2 s of a backlog, and only if the latency has risen by half **and the throughput has fallen**. An overload raises the latency too, but not at a lower throughput.
4. The timeout of a commit is twice the latency of the last slow answer of its node. Before, only a timeout extended it.

I had hoped for fewer thresholds. There are as many as before; each of those below was added after a case failed without it.

## Results

The model of `window_test.go`, with six phases of the drains for each row. Refusals and goodput are those of the worst phase, and queues the mean. An overload has twice the capacity, and begins after 2 s of light load.

| Half of the capacity: refusals of about 352,000 | Before | After |
|---|---|---|
| The path goes from 5 to 250; 300; 400; 500 ms | 1,215; 53,483; 57,966; 76,997 | 0; 0; 0; 369 |
| From 60 to 400 ms; from 200 to 400 ms | 59,382; 31,600 | 0; 0 |
| The load rises on a path of 300 ms | 23,377 | 0 |
| Uniform between 150 and 450 ms | 90,771 | 0 |
| 250 ms, but 500 ms for a quarter of the time | 13,648 | **9,494** |
| The path grows by 20 ms a second, to 300 ms | 18,578 | **8,347** |

| Overload, with 1; 3; 12 servers | Before | After |
|---|---|---|
| Path of 5 ms: queue in the first 14 s, ms | 168; 208; 233 | 108; 145; 157 |
| Its queue afterwards | 116; 163; 219 | 109; 147; 168 |
| Path of 130 ms: goodput | 88; 94; 95% | 94; 92; 94% |
| Its queue, ms | 13; 52; 84 | **76; 131; 186** |
| Path of 400 ms: goodput | 66; 78; 79% | 89; 93; 95% |
| Its lowest second | 16; 19; 22% | 55; 62; 68% |
| Storage falls to 15% of its speed, 3; 12 servers: queue in the first 14 s | 151; 162 | **195; 242** |
| Its peak | 467; 545 | **745; 816** |
| The path goes from 400 to 5 ms, 12 servers at 5x: queue in the next 30 s | 254 | **320** |

Bold figures are the costs, and what is left. A loss of capacity lowers the throughput as a longer path does, so it gets a wrong base until the next drain, and that base no longer has the cap.

The simulation ran the real executor, storage client and nodes at 2,000 mutations a second, and then delayed each packet of the servers for 12 s. Three seeds each; no subscription became stale.

| Delay | Refusals before | After |
|---|---|---|
| 150 ms | 0, 0, 0 | 0, 0, 0 |
| 200 ms | 10,170, 930, 895 | 0, 0, 0 |
| 250 ms | 16,237, 13,567, 3,570 | 868, 0, 0 |
| 300 ms | 30,629, 27,209, 24,934 | 7,229, 0, 1,448 |

Mutations there take the delay once or twice, so the last two rows reach the highest target of 600 ms.

300 seeds of `storage-overload` pass, as they did before.

On real processes, `overload --scale 0.02 --factors 5` ran for 15 s with two servers and three storage nodes on 2 cores, of a machine with a load average of 60 to 120. The builds alternated, and no client left its server.

| | Goodput a second | Lowest second, commits | Push delay p99, s |
|---|---|---|---|
| Before | 3,194, 3,729, 4,201 | 1,675, 1,820, 1,922 | 0.87, 0.48, 1.04 |
| After | 4,170, 3,190, 3,434 | 1,565, 1,830, 658 | 0.40, 0.54, 0.57 |

The spread hides any difference. A further run logged the window's state: the processors limit that overload, commits took under 100 ms, and neither a base nor a drain occurred.
No real process ran on a long path, since that kernel cannot delay packets.

## What failed

| Tried | Result |
|---|---|
| The earlier guess without its cap, and gentle drains | Long paths were carried, but an overload of 3 servers on a short path began with a queue of 388 ms instead of 210 |
| Rule 3 at any time of a backlog | A server that loses its share to the others sees a rising latency and a falling throughput. It takes their queue for its base, and then displaces the next. The queue reached 700 ms |
| Every server without a backlog measures in the drains of the others | Servers that get all that they offer then keep the queue through the drain, and raise their base to it |
| The throughput before the backlog, counted in admissions | The burst that fills the window counted, so the start of an overload looked like a fall. It is counted in successes |
| Require a steady latency for rule 3 | It passed the model. In the simulation a mutation takes one or two round trips, the latency was never steady, and a delay of 150 ms caused refusals |
| A fall of a tenth suffices for any base | Seed 222 of `storage-overload` took a queue of 280 ms for the base, and a subscription became stale. A fall of under a third now gives at most 150 ms |
| Count the permits that ended within their own duration, scaled to the target | A window whose permits end in one burst does not shrink, however long they last, and this repairs that. Shares were more even, but peaks of the queue doubled with 12 servers, and a path of 400 ms had refusals |
| A server without any history may guess repeatedly | Twelve such servers guessed twice within 2 s. The queue reached 1.1 s, and four drains were needed to end it. It guesses once |

The last row shows the weak point that remains: after a base that is far too high, the bursts keep the queue at two or three times the target, and each drain removes only a part.
