# Overload that does not feed itself

## Problem

At 7038974d, twice the load that a cluster carried took its goodput to zero for seconds at a time, and every client left its healthy server. One reset of all sockets at 70% load did the same.
An independent study traced this to six causes. The rule since: being busy never makes a client leave, and the work of refusing does not grow with the backlog.

Unless a row says otherwise, runs have scale 0.05 (17,000 Go clients, 100,000 subscriptions), four servers and three storage nodes on 3 cores, and the generator on 7 others.
_Shared_ runs had those cores on a Xeon with a load average of 45 to 125, where the measured capacity varied from 3,000 to 6,400. Trust their counts, and no difference of goodput below 30%.

## Changes

Each row is one shared run of 20 s at 12,500 mutations a second with multiplied churn, and has that change alone on 7038974d.

| Change | Goodput a second | Lowest second | Reconnects | Push delay p99, s |
|---|---|---|---|---|
| None | 1,018 | 0 | 24,534 | 7.1 |
| 1. A heartbeat is queued although another write is | 3,242 | 771 | 3,140 | 2.5 |
| 2. Overdue mutations are a class that takes turns | 2,977 | 1,143 | 1,707 | 1.4 |
| 3. An interrupted turn keeps its `readyTime` | 4,602 | 0 | 16,158 | 2.8 |
| 4. Reads and refusals are a class, charged to the caller | 4,560 | 1,018 | 1,411 | 2.0 |
| 5. The client's request window | 5,399 | 2,854 | 4 | 0.9 |
| 1 to 4 | 4,936 | 1,904 | 2 | 1.3 |
| 1 to 5, two runs | 4,789; 4,736 | 1,681; 1,826 | 2; 5 | 3.8 with a generator that lagged by 4.8; 1.2 |

A collapse starts at a random time, so a row without one, such as 2, may only have been lucky.

**1.** Making the heartbeat the highest urgency would have put prompt pushes behind the heartbeats of a tick. A flag of its own costs a second, empty flush instead.

**3** alone overshoots. Callers with several jobs stay in the ring while their jobs expire, so their function looks older than any job can be. In `TestOverloadKeepsTheMixOfCallersWithSeveralMutations` a rare function got
2.9 times its share before, was far from it with 3 alone, and gets 1.27 times now that no wait counts for more than that of the oldest job. Strict order of arrival would end the turns among callers.

**4.** The delay of reads counts as load that would follow the clients, like that of admission, so it moves nobody. The cap on long jobs does not apply to reads: a caller with slow queries would otherwise lose its sockets.

**5.** A refusal removes a slot, and an answer adds a quarter. The last two slots stay occupied during `retryAfterMs`, so the server's delays pace the whole backlog.

| Considered, not measured | Why not |
|---|---|
| Stop at a refusal, and restart from one request | A bulk sender at its connection's limit would idle, and one request that is always refused would stop all others |
| A window for each function | Rare functions would pass the backlog, and they cause the most pushes |
| Retry the refused request first | Two that are always refused would block the client for ever |

The window also [doubles each second once the refusals have stopped](bugs/request-window-blocks-healthy-calls.md), which the results below predate.

The TypeScript client's queries have the same window. Its mutations had one backoff already, and resend at most 256 after an answer.

Three more changes followed from runs with a reset of all sockets. Their gain was not measured apart.

6. A refusal started a turn of its caller, which hid that caller from the delay of admission. Overloaded servers then reported spare capacity, and got each other's clients.
7. With request windows, an overloaded server's queue is empty now and then. It reports no spare capacity for 3 s after admission was 500 ms late.
8. During each collection, a starved server's pool was 0.8 to 2 s late. With a backlog in every class, heartbeats had a fifth of the turns. They now precede all work once they are 100 ms late.

In the 35 s after a reset, clients left about 9,400 and 40 more times in two shared runs without 7 and 8, and about 150 times in one with them.
`chaos --scale 0.03 --faults slow-cpu-server,pause-server` on 6 cores passed before and after, in one shared run each: the slowest answers took 3.2 and 1.7 s before, and 3.9 and 1.5 s after.

## Failed: pacing retries by the rate of commits

12e58e1c lets a server with busy processors invite one retry for two commits, instead of 4,000 a second. It cut refusals by 40%, and the servers' CPU in reads and refusals from 11 to 9%.
No goodput or recovery showed that, and the delays grew, so it was reverted. It is the "paced" column below.

First runs are still not shed before mutations. With churn at five times the capacity's factor, the lowest second stayed above its bound, so nothing was built.

## Results

On 32 EPYC cores that ran three such clusters at a time, and nothing else. The host took 5.7 cores in the first paced run, 1.8 in the first other run of the rows with a star, and at most 0.2 otherwise.
The two columns alternated. Goodput is relative to the capacity that the same run measured: 5,200 to 5,800 a second in Go, 2,200 and 3,400 in those two runs, and 3,200 to 4,200 in TypeScript. With the added traffic of `chaos` it was 2,600 to 4,400.
An overload lasted 20 s, or 30 s for Go at 5x.

| | Final | Paced |
|---|---|---|
| Go, 2x: mean; lowest second | 99, 109, 105%; 64, 61, 78% | |
| Departures; push delay p99 | 0, 0, 0; 0.58, 0.84, 0.80 s | |
| Go, 5x *: mean; lowest second | 123, 87, 87%; 75, 57, 44% | 53, 82, 94%; 2, 54, 71% |
| Departures; push delay p99 | 0, 0, 0; 0.94, 0.63, 0.71 s | 3,690, 0, 0; 2.06, 0.68, 0.71 s |
| TypeScript, 2x: mean; lowest second | 113, 87, 92%; 63, 55, 71% | |
| Departures; push delay p99 | **3, 2, 18**; 0.96, 0.85, 0.57 s | |
| TypeScript, 5x: mean; lowest second | **84.6, 73, 62%**; 45, 58, 44% | |
| Departures; push delay p99 | 0, 0, 0; 1.47, 1.39, 1.95 s | |
| `busy-pause-all` of 3 s *: time to normal | 6, 16, **over 30** s | Timeout, over 30, 12 s |
| Its slowest answer | 12, 20, 27 s | 39, 18 s |
| `busy-reset-sockets` *: time to normal | **Over 30 s** in each | Timeout, and over 30 s twice |
| Its slowest answer; resume p99 | 99, 41, 67 s; 48, 21, 22 s | 81, 53 s; 27, 23 s |

No final run had a violation. The first paced run had 3,705 outcomes that were not known within 20 s.

The cost below the capacity, alternating with 7038974d there, with `dispatch` for 15 s on 8 cores. The later commit also has other fixes.

| Claim p50 / p99, ms; cores of the servers | 7038974d | Final |
|---|---|---|
| Scale 0.05 | 15.2 / 95, 9.5 / 51, 9.6 / 25; 2.70, 2.33, 2.44 | 11.3 / 30, 10.1 / 58, 9.2 / 35; 2.66, 2.53, 2.45 |
| Scale 0.1 | 17.0 / 102, 10.3 / 36, 13.3 / 47; 4.41, 3.89, 3.99 | 14.0 / 38, 12.5 / 32, 9.9 / 45; 4.10, 3.94, 3.93 |

Further shared runs. Those that were checked had no violation:

| Run | Result |
|---|---|
| 5x with changes 1 to 5 and a capacity without the hold | 79 and 96%, with 0 and 3 departures. Paced: 79 and 97%, with 0 and 5. With 6 to 8: 86%, with none |
| `busy-reset-sockets` and `busy-pause-all` with such a capacity | None of six was normal within 30 s. Three were stopped then, and not checked |
| `chaos --scale 0.02 --faults overload,overload-kill-storage,overload-kill-server,overload-reset-sockets` | 99, 87, 110 and 61% of the capacity, and no departure in the first two. The backlogs ended in 9 to 18 s. After the last, the delivery p99 missed its 100 ms with 159 |
| `dispatch`, whose sockets are reset from outside | At 1,900 and 2,700 commits a second, answers took under 3 s from 30 s later on. 7038974d collapsed at 2,700 in the study. At 4,400 and 5,300 the backlog outlasted 40 s. Their verdicts were not read |
| 5x with `--multiply-churn` | 76 and 68%, lowest seconds of 42 and 38%, no departure, and a push delay p99 of 1.0 and 1.2 s |
| 5x for 15 s with `--drain` | 84%. Every mutation was answered, the last after 72 s. 864,715 replies and 1,068,755 results were checked |

Clients without a request window, as released ones are, had no departure at 5x either, with a push delay p99 of 1.1 s and a lowest second of 83%. That run failed: its generator lagged by 7 s, and 1,282 outcomes were not known within 30 s.

## Measuring the capacity

The best 6 s of a ramp were the first measure. Commits run ahead of their pushes for some seconds, and 70% of that rate already made servers late. The benchmark now holds that rate for 12 s, and takes the goodput.
That is still the saturated throughput, and so stricter than the [capacity at a claim p99 of 100 ms](../docs/performance.md#on-8-cores).

## Resuming on the same server

Both clients dialed a lost server last. After a reset each thus resumed on a server whose cache lacked its rows, and again when it returned. They now keep the order of rank if a socket of
3 s or older has ended without a close frame or a `drain`. A killed server refuses that dial. One whose address has gone with it costs a step of 380 ms, which is less than the 1.2 s of a silence.

The guess was that this would halve the recovery. **It did not show.** Three pairs ran side by side on the EPYC, observed for 55 s, and the host took 0.5 cores in the first. None had a violation.

| | Lost server last | Same server |
|---|---|---|
| `busy-reset-sockets`: offered a second | 2,454, 3,074, 3,095 | 2,636, 3,223, 3,336 |
| Time to normal, s | 25, 39, 29 | 31, over 55, 20 |
| Slowest answer; resume p99, s | 26, 35, 30; 17, 18, 18 | 34, 79, 21; 20, 18, 14 |
| Reconnects of 17,000 clients | 29,070, 23,574, 24,871 | 20,111, 25,164, 17,390 |
| `kill-server` at scale 0.02: dials | 1,846, 1,788, 1,800 | 3,538, 3,542, 3,537 |
| Resume p99, s | 1.28, 1.09, 0.83 | 2.08, 0.95, 0.94 |

Two earlier runs with the same server took over 30 s there, and 11 s on shared cores. The time varies with the hedged dials: 21,000 dials in the fastest run of the table, and 61,000 in the slowest, whose 8,000 further reconnects were not traced.
The change stays, since it removes a disconnection of every client.

## The misses with TypeScript

**Goodput at 5x.** A client with a backlog offers its server two mutations, and a dispatcher all of its few. Postings were 773 of 59,146 commits, where their share is 237. Each runs about 40 `driverOffers` again, and
those of the hub are pushed to 10,000 sockets. In a shared run's profile, runs of queries took 26% of the servers' CPU, writes 27%, reads with their refusals 7%, and mutations 11%.

As a control, drivers sent the postings, which left 297 among 81,863 commits. Goodput was 4,030 and 3,250 a second, or 115 and 81% of each run's capacity, against 2,910 and 3,070, or 79 and 84%.
So the mix costs goodput, but the second pair shows that it is not the whole miss. The measured capacity itself varied from 2,850 to 3,990.
`TestKnownIssueOverloadFavorsCostlyMutationsOfLightCallers` shows the mechanism.

| Considered, not built | Why not |
|---|---|
| Admit in the order of the request ids' times | It keeps the mix, but every user then waits behind one user's backlog |
| Charge a caller for the re-runs of its commits | They run on all servers, and a commit does not name its caller |
| Clients report their backlog | It changes the protocol, and rewards a client that overstates it |

**A prototype that passes the model.** In overload, each function got processor time in proportion to its waiting callers, and a call was charged its whole cost, re-runs included. The goodput of the test's model
rose from 55 to 109%, with 105 costly mutations among 17,373 instead of 449 among 8,788. The prototype was given each function's true cost, which no server knows: it would have to match its own commits with the
re-runs and writes that the feed causes later. It also admits 0.6 times the costly function's share of the offered mix, so claims and postings would wait longest. That measurement was not built, and nothing ran on real processes.

**Departures at 2x** are moves, and no silences. Three runs logged each sample of the balancers, and had 21, 0 and 3 departures, all after a `move`. Neither trace had a collection at its first departure. One server had no backlog,
since it could admit all that its own clients offered. Another had to push those commits too, and its pool was 0.6 to 1 s late. The first is then a valid target. At 5x every server has a backlog, and nobody leaves.
The leases [now count a backlog](gradual-shedding.md); `TestKnownIssueStartOfAnOverloadMovesClients` has the rest.

Counting a backlog as lateness in the leases might have prevented the 3. The 21 left within 1.5 s of the overload's start, when the samples were those of one slow server. The fix is that admission yields to the delay of other servers' pushes,
which must not let one slow server throttle the cluster.

## What stands in the way

- **A reset of all sockets is no longer a collapse, but it is work.** Goodput is about half of the capacity during the 22 s of resumes, and the backlog then drains at the remaining 30%. The profile is flat: writes 25%, handshakes 12%,
  reads 10%, sweeps of progress 7%, functions 6%, the removal of the old subscriptions 5%. A server could keep a lost socket's queries for some seconds,
  which would save the functions and the removals. That was not built: their memory would be charged to nobody, or twice to a client that returns.
- **Turns among callers change the mix.** Dispatchers offer little, so all their postings commit: 1,811 of 106,000 mutations at 5x, where their share is 420. Postings and claims cause most of the re-runs that cannot be patched. See [the misses with TypeScript](#the-misses-with-typescript).
- **Admission is local, and pushes are not.** A server that is collecting, or has less of the shared cores, still gets the pushes of all others' commits. Its pool is then late by about a second, which sets the push delay's p99, and at the start of an overload moves some clients.
- The failure of a zone at the fleet's size, and 340,000 sockets, were not run again. The ten dials of a silence remain: a pause of 3 s costs five dials for each client, and an eighth of them left in one run.

## After the measured base and the memory guard

`fde08328` and `a63303d8` alternated on 32 idle EPYC cores, with three clusters at a time, as in the results above. The host took at most 4 s in a run, and no run had a violation.

| | `fde08328` | `a63303d8` |
|---|---|---|
| Go, 2x: goodput a second; of the capacity | 5,940, 6,619, 6,903; 133, 137, 107% | 5,792, 6,112, 6,186; 124, 110, 108% |
| Its lowest second | 83, 89, 86% | 78, 56, 56% |
| Go, 5x | 5,523, 5,234, 6,461; 168, 105, 104% | 4,698, 5,860, 5,313; 92, 111, **83%** |
| Its lowest second | 80, 60, 70% | 59, 50, 55% |
| TypeScript, 5x | 2,608, 3,006, 3,299; **79**, 86, **76%** | 2,749, 3,077, 2,765; **78, 83, 67%** |
| Its lowest second | 40, 44, 48% | 47, 56, 47% |
| Reconnects in those nine runs | 3 | 2 |
| `busy-reset-sockets` (0f0dd521): time to normal; slowest answer, s | **Over 30** twice, 11; 37, 76, 13 | **Over 30** twice, 9; 43, 63, 11 |

**Go's goodput was lower in five of six pairs, by 2 to 18%, and so was its lowest second in all six.** The drains that [measure the base](admission-base.md) were the first suspect, but [at equal load](bugs/suspected-loss-of-overload-goodput.md) the fall did not repeat.
Twelve earlier runs of `overload --factors 2,5` reached my timeout of 215 s before their reports, with both builds.
