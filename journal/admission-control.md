# Admission control on a subscription server

## Problem

Pushes must stay within 2 s when more is offered than the cluster can do. A stalled region must not look like overload, or it
would cause refusals for everybody.

## Signals

| Signal | Verdict |
|---|---|
| Age of the oldest queued re-run | The first version, alone: subscriptions were refused at 500 ms and mutations at 1 s. It refuses bystanders during every large herd, and is blind to storage. Kept at 1 s and 1.5 s |
| Time that a cause waits for its turn | Added. High when the server is behind on commits in general, low during a herd |
| Frontier lag, or latency of completed pushes | Rejected. A region without a majority, or the burst after a failover, looks the same |
| Latency of commits that succeed | Added, to limit concurrent mutations. Stalled commits never succeed, so they give no sample |

When most commits take over 200 ms for three windows of 100 ms, the limit drops to the number that completed in one window. In
virtual time, at three times the capacity of a store with one queue, throughput stays above 98% and no commit takes 1.5 s.

## What failed

A run at scale 0.1 on a starved machine collapsed and did not recover. Besides a busy loop (`rerun-scheduling.md`), each server
kept up to 8,192 mutations in storage, whose locks held back every frontier. Cold first runs could also take every slot for
blocked runs. Background work is now suspended at 128 of the 512.

The first limiter rested at 8,192. With `readset-bench chaos --scale 0.02 --faults overload --overload-factor 24`, 18,700 commits
entered in the first second, before any was seen to be slow. Nothing new committed for three seconds, and the worst push delay was
13.1 s. Two changes followed:

- The limit rests at 1,024 and grows by a sixteenth per window.
- A stale query asks for a new label only once its frontiers have caught up. Before, a frontier that lagged but moved ended and
  restarted the staleness of every subscription in turn, at two pushes each.

The worst push delay was then 2.6 s, and delivery was back at its earlier level about two seconds after the overload. These are
single runs, at load averages of 78 and 133 on 32 cores and with other changes in between, so they show the direction only.

## Retries were the next overload

At scale 0.2 on one machine, and at 0.3 on separate ones, servers then spent their time refusing. Refused mutations accumulate in an
open loop, and they were allowed to return at 20,000 a second per server, several times what a server commits. They now return at
4,000 a second, up to 30 s later, and are refused on the goroutine that read them. `readset-bench dispatch --scale 0.02
--rate-factor 8`, which offers 8,000 commits a second, one run each at load averages of 158 and 126:

| | Refusals in 15 s | Commits a second | Late updates | Share of server CPU in reading, running and answering requests |
|---|---|---|---|---|
| Before | 418,183 | 2,846 | 12,725 | 53% |
| After | 201,434 | 4,451 | 0 | 35% |

Both runs had `--settle-timeout 10s`, which left about 50,000 mutations unanswered. The checker reported those, and wrong results
too, as its model lacks any of them that committed. A shorter run with `--settle-timeout 80s` had every answer, no violation and no
late update.

The limiter cannot tell queueing from packet loss. If most commits take over 200 ms for any reason, it falls to 128.

## First runs did not yield to anything

In a 30-minute chaos run on a saturated machine, mutations took up to 21 s after a restart of all nodes, and one push took 2.48 s
during a rolling restart. One server's metrics, sampled after `kill-all` at scale 0.02, showed an inversion: the mutation limit fell
to 128 and 5,922 mutations were refused, while no subscription was refused and first runs kept their full concurrency. The worker
queue was empty, so no admission signal saw them; they queue in storage and for processors.

All runs below shared 32 cores with other work, at load averages of 34 to 86, and were pinned to 8 or 12 of them. The steady p99
delivery before the fault varied from 44 to 393 ms, which is more than most of the differences.

| Tried | Result |
|---|---|
| A fixed limit of 16 blocked first runs instead of 128 | One run: refusals 10,265 against 18,355 and 20,760; outage 11.5 s against 12.6 and 12.5; resume p99 14.7 s against 12.6 and 12.8. Rejected: on distant storage it divides the rate of a cold start by 8 |
| A limit from read latency, against twice the shortest recent read | One run: 7,151 refusals, outage 12.1 s, resume p99 16.2 s. Rejected: a test showed that it throttles when storage merely becomes slower and nobody is delayed |
| Halve the limit, down to 16, while most re-runs take over 50 ms | Chosen (`scheduler/background.go`). It measures what it protects. Both pools share it, since busy processors divert first runs to the expensive one |

`readset-bench chaos --scale 0.02 --faults pause-server,isolate-server,kill-all` on 12 cores, old and new alternately. The times of
`kill-all` include 5 s without any node, and up to 3 s of the clients' reconnect backoff:

| `kill-all` | Mutation outage | Refusals | Resume p99 | Worst push delay |
|---|---|---|---|---|
| Before | 17.8, 10.5, 15.5 s | 57,772, 3,294, 30,380 | 16.2, 11.9, 14.1 s | 1.39, 0.85, 1.41 s |
| After | 12.6, 10.9, 9.9 s | 16,968, 4,169, 78 | 13.8, 12.0, 11.1 s | 0.72, 1.44, 1.04 s |

The steady p99 was lower in the three later runs (71 to 81 ms against 159 to 393), so part of that is the machine.

| `rolling-restart`, 8 cores | Worst push delay | Resume p99 | Steady p99 |
|---|---|---|---|
| Before, alternately | 1.52, 0.56, 0.49 s | 5.6, 0.6, 0.7 s | 259, 99, 120 ms |
| After, alternately | 1.30, 1.23, 0.89 s | 6.0, 5.6, 6.0 s | 165, 161, 189 ms |
| Before, side by side, 3 storage nodes | 0.38, 0.51 s | 0.55, 0.53 s | 100, 105 ms |
| After, side by side, 3 storage nodes | 0.27, 0.34 s | 0.37, 0.60 s | 58, 77 ms |

The alternating runs look like a regression, but follow the steady p99 as well; the simultaneous ones show none. Where re-runs are
slow all the time, the limit stays at 16 and resuming is slower: one `isolate-server` at a steady p99 of 385 ms resumed in 7.5 s, with a
mutation outage of 4.8 s. The push of 2.48 s did not recur with either version, so its cause is not established.

## Leaving a paused or isolated server

`silent-servers.md` describes what replaced this.

An isolated server sent `drain` within a second and closed a second later, and a client with a request in flight waited for that
close. It now closes such connections at its next tick. The Go client gives up on a silent server after 2 s instead of 2.6 s.
Mutation outage in the same three pairs of runs, which include the throttle:

| | `pause-server` | `isolate-server` |
|---|---|---|
| Before | 3.12, 4.00, 2.98 s | 3.24, 3.14, 3.46 s |
| After | 2.21, 2.14, 2.20 s | 2.10, 1.71, 1.67 s |

## Recovery from overload

Clients that give up leave their reserved retry times behind, and one refusal a second kept that horizon of up to 30 s for whoever
came next. It now ends after a second with under 400 refused mutations. Only a unit test shows this: the chaos run's clients give up
when refused, so it never waits out a delay. For the same reason it does not show how long a backlog of retrying clients takes to drain.

`taskset -c 4-11 readset-bench chaos --scale 0.01 --faults overload --overload-factor 12 --settle-timeout 60s --warmup 3s` offers 6,000
commits a second. Here, `dispatch --rate-factor` 2 already had a claim-to-board p99 of 289 ms and 4 had 737 ms, so that is over three
times the sustainable load. About half committed. No run had a violation.

| Steady p99 delivery | Worst push delay | Worst answer | Until a second's p99 was under 100 ms | Bound of 100 ms, 10 s after the end |
|---|---|---|---|---|
| 59 ms | 1.06 s | 2.08 s | under 2 s | missed, 104 ms |
| 114 ms | 1.14 s | 2.03 s | under 2 s | met |
| 44 ms | 1.50 s | 2.59 s | under 2 s | met |

The miss came after ten seconds at 29 to 94 ms, so it is probably other work on the machine. One run of the earlier code recovered
too. The limiter was left alone: 128 mutations at a normal commit latency are far more than this load needs.

## Why a short stall became an outage of 19 s

The 30-minute run at scale 0.02 on 8 cores had eight outages of 3.8 to 19.3 s. Its timeline shows one pattern in those examined: a stall of
about 1.5 s, then seconds whose mutations took 18, 17, 16 s, with 102,800 refusals for about 1,100 mutations a second. A `pause-storage` with 14 s
merely began during such a backlog. Sampling every node's metrics each second, on 4 to 7 cores, showed two causes.

**Refusing a backlog.** Once commits took over 200 ms, the limit fell to 128 and everything else was refused: up to 13,000 times a second, while
1,000 committed. The retries took the CPU that the backlog needed, and each competed with newer mutations, so the oldest ones ended last.

Mutations at the limit now wait in arrival order, at most 8,192 of them for at most 2 s. In virtual time, a stall of 1.5 s at 80% load causes no
refusal, and no answer takes over 1.6 s. The cost is that a sustained overload refuses after 2 s instead of at once.

**Rebuilding at full speed.** After `empty-disk`, four nodes sent up to 28 MB/s each, and balancing copied more between them. Storage CPU doubled,
syncs went from 2 to 20 ms, and commits took 200 to 500 ms. A sender now starts at an eighth of its rate, adds a 64th per tick, and halves it in
each tick in which most of its commits took 60 ms longer than a batch.

`readset-bench chaos --scale 0.02 --faults empty-disk --duration 60s` on 4 cores, which it nearly saturates. One run each, two at a time:

| | Mutation outage of each fault | Refusals | Worst push delay | Time to full replication |
|---|---|---|---|---|
| Before (`feec1b0`) | 0.9, 0.9, 2.0, 1.7, 2.6, 1.3 s | 394 | 0.89 s | 3.8 to 14.5 s, median 5.1 |
| Waiting | 1.1, 3.1, 1.3, 2.7, 1.2, 4.1, 1.4 s | 0 | 2.95 s | 2.7 to 7.2 s, median 3.5 |
| Waiting, and slower snapshots | 0.7, 0.8, 0.8, 0.9, 0.9 s | 0 | 0.53 s | 5.5 to 14.0 s, median 7.4 |

Waiting alone does not shorten the stall, and none of these short runs fell into the long backlog. Its own gain shows after `kill-all` on the same
cores: 17,771 refusals and 22.8 s before, 1,928 and 19.2 s after, both with a generator that lagged by 6 to 8 s.

| Also tried or suspected | Result |
|---|---|
| A higher limit under load: slow from 400 ms, and as many as commit in 300 ms | Rejected. At 16 times scale 0.01 on 4 cores, the worst push took 4.8 and 4.2 s against 2.8 and 3.7 s, at the same throughput |
| The retry delay of up to 30 s | It lengthens a backlog only after thousands of refusals, which a stall no longer causes. Unchanged |
| The throttle of first runs | Not shown to matter: with it, a killed server's 20,000 subscriptions resumed in 2.4 s on 7 cores. Unchanged |

Two feed resets were seen during such a rebuild. The likely cause is a replica that leads right after its snapshot, and so has no history for a
server whose frontier lags. That was not verified.

## Losing a server near capacity

`chaos --scale 0.07 --faults kill-server,pause-server` on 8 cores, of which about one is idle beforehand, moves 47,000 and then 70,000
subscriptions. At first the generator lagged by 6 to 11 s, with its workers entirely in the kernel: one source address had used half of its
ports toward one server. With many source addresses its lag was under 1 s.

The cluster then had no idle CPU for 6 s after the kill and 12 s after the pause, missed the time bounds (resume p99 6.0 and 12.4 s), refused no
mutation, and returned to its earlier latency by itself. Resuming is limited by CPU there: about 4,500 first runs a second.

## Resumed subscriptions wait instead of being refused

Sampling CPU and metrics twice a second in that run, with a checker that reported apart the push delays of clients that stayed, showed:

- **Refusals prolonged the overload.** Once the oldest first run had waited 1 s, servers refused up to 60,000 subscriptions a second, with a write for
  each, and completed about 2,000 first runs a second.
- **Existing subscribers are late mostly after the scheduler.** On one server, 5 of 354,045 re-runs were delivered to the gateway over 2 s after their commit.
  The generator lagged by seconds meanwhile. I suspected that the servers' 3,000 extra goroutines waited for a mutex; they
  waited for the handshake requests of sockets that were already connected.
- **A restarted server gets no clients back.** So the second fault moves half of all subscriptions, and a third five sixths.

Resumed subscriptions now wait in arrival order (`scheduler/resume.go`), and a connection's refusals share a write.
`chaos --scale 0.07 --faults kill-server,pause-server --preload 4 --ramp 4s --warmup 4s` on 8 cores, in the order run, at load averages of up to 200 on 32 cores. "After"
includes the kept probe of `silent-servers.md`. Cells are the worst push delay of clients that stayed, the mutation outage and resume p99, in seconds:

| | Steady p99 | `kill-server` | `pause-server` | Mutations refused after the pause |
|---|---|---|---|---|
| Before (`6f0807c`) | 0.8 s | 2.4, 6.3, 8.4 | 3.1, 20.0, 21.9 | 44,018 |
| The kept probe alone | 1.2 s | 1.3, 3.5, 6.7 | 3.0, 12.5, 19.4 | 8,979 |
| After | 1.5 s | 1.0, 2.8, 4.9 | 2.9, 4.5, 14.4 | 0 |
| Before | 10.4 s | 6.3, 27.3, 11.9 | 6.8, 18.5, 18.6 | 31,604 |
| After | 9.7 s | 2.8, 24.5, 11.9 | 4.0, 18.1, 18.9 | 20,063 |
| Before | 8.7 s | 4.1, 31.0, 13.9 | 5.8, 30.9, 23.9 | 65,780 |
| After | 8.8 s | 3.4, 8.8, 9.6 | 3.2, 9.3, 19.7 | 17,670 |
| Before | 0.3 s | 2.3, 5.5, 5.5 | 2.8, 5.5, 8.5 | 0 |
| After, with unrelated changes | 0.2 s | 0.8, 1.9, 4.2 | 3.0, 6.9, 17.2 | 2,229 |
| The same, with other work on its cores | 24.2 s | 5.1, 43.8, 10.2 | 5.9, 36.0, 29.0 | 82,075 |

Every run failed with late updates, and none had a wrong result. Five were overloaded before any fault, and the last had 97 updates over 4 s late with no notice, at a generator lag of up to 12 s.
The kill improved in each pair; the pause did not, and was worse in the last pair. A resume that outlasts the pause's 10 s also competes with the paused server, which then catches up on the same cores.
With the generator on 3 cores of its own and the cluster on 6, clients that stayed waited at most 1.6 s before and 2.3 and 1.2 s after, and resume p99 after the pause was
23.7 s before and 13.8 and 20.4 s after.

The queue has a cost: the members of a shared query no longer join together, so the median resume is often later. Its pacing also lapses while
frontiers are over 250 ms behind, since first runs then abort at once and park. Not tried: holding it while mutations wait, or while handshakes are pending.

A step from no mutations to scale 0.08 on these cores had no late update, so the late pushes of that step on a large cluster were not reproduced.

## Late without a notice

A frontier counted as stalled if it was below the newest stamp of 1.5 s earlier. But the feed raises the newest stamp too, so a server whose whole input is
seconds late saw nothing wrong. All queries are now stale after 1.75 s without an answer from the oracle. This was found by reading, and a unit test shows it; that it caused
the unannounced delays of `fleet.md` is a guess. The label that ends staleness now waits for the next tick if the value is unchanged, so that a socket's labels share a write. That gain was not measured.

## Open: clients that retry through a long overload

`dispatch --scale 0.15` on 15 cores of a shared machine (`3c710f3`) had no feed reset, refusal or violation, at a p99 of 0.6 s. Scale 0.2 exceeds those
cores. It had no feed reset either, but 32,000 refusals a second, and only 1,800 to 3,900 commits against 7,500 at scale 0.15. The backlog took 75 s to drain
after the traffic stopped, and the run was ended before its check. So waiting does not help in a long overload: a server still lets 4,000
refused mutations a second return, whatever it commits. Pacing them by its own commit rate is the next step.

## Latency that the load does not cause

The window is the number of permits that ended in the last 100 ms, so it shrank whenever commits took over 120 ms, for whatever reason. In [fleet runs](fleet.md), servers on hosts that stole
CPU refused 13,000 to 200,000 mutations at half of their CPU. `window_test.go` models it: 1 to 12 servers, one storage queue whose speed varies by 30%, and a path delay.

[A later rule](admission-base.md) replaced the guess of the base that this section chose.

A long path and a queue look alike until the window changes. Each design below removed most refusals at half of the capacity. They differ when 12 servers overload one queue, which had 125 ms before:

| Design | Mean queue, 12 servers | Why |
|---|---|---|
| The latency that remains after two rounds at the lowest target is the base; drop it at 1.5 times that | 970 ms, and 510 ms with one server | The measured latency lags the drain |
| The base is a latency that does not fall with the number of open permits | 125 ms, but 760 ms once a base was adopted | And paths of 125 to 200 ms were not detected: bursts keep the window from shrinking far |
| The first design, with a base that only falls during one backlog | 1,100 ms | A server takes the others' share of the queue for its base, as latecomers do in LEDBAT. Its larger share then does that to them |
| All servers drain in the same second of the wall clock, as BBR's flows do | 950 ms | A window that doubles at once sends a burst. The burst ends within 100 ms, and so keeps the window's size whatever the latency |
| **The same, but the target grows gradually, and a drain fixes the size by Little's law** | 210 ms; 155 ms with 3 servers, and 115 ms with one | Chosen (`batch/target.go`) |

| Path delay, at half of the capacity | Refusals in 40 s before | After |
|---|---|---|
| Up to 120 ms | 0 | 0 |
| 125, 150, 200 ms | 73,500, 110,818, 157,212 | 0, also at 230 ms |
| 300 ms | 223,868 | 286,333 in 44 s, since drains end the bursts that enlarged the window |
| Exponential, with a mean of 160 ms | 222,224 | 0 |

In overload on a path of 150 ms, goodput rose from 50-84% to over 83%. On one of 300 ms it fell from 29-41% to 21%. The earlier figures are with storage of a constant speed.

The target's bound was 600 ms at first, which also carried the path of 400 ms. But 10 of 100 seeds of `storage-overload` then had a stale subscription. Their storage is so slow that the smallest windows queue for 290 ms.
Taken for the base, that led to a queue of over 500 ms, where commits time out and are sent again, and it grew to 1.5 s. My model has no timeouts. With 350 ms, which carried 300, the longest queue of 42 seeds was 307 to 646 ms, and 5 of 400 seeds
still failed. So the bound is 250 ms. Longer paths need a timeout of commits that follows the queue. The queues in the first table are those of a bound of 600 or 800 ms.

**Costs.** An overload that storage limits starts with up to 8 s of commits that take 200 ms instead of 120. A target of twice the base made another caller wait 302 ms then, so it is 50 ms less.
First runs keep the lowest target: their latency includes the server's own processors, and a larger window delayed the mutations beside a mass resume.

**On real processes.** With the bound of 350 ms, `overload --scale 0.1` on 8 cores, for 25 s, had a goodput of 195% at twice the capacity, and a push delay p99 of 0.54 s. At five times it **missed its bound with 76%,** at 1.19 s,
while clients reconnected 61,464 times and the generator lagged by 0.9 s. Another cluster shared the disk, and the run had no control, so the cause is not known. As a precaution, a server now drops its base while late updates
keep mutations out in most periods: its own processors are then the queue.

The final code and 3b205368 then alternated at 6,000 commits a second and scale 0.02, on 2 cores of a machine with a load average of 60 to 100. The spread hides any difference:

| | Goodput a second | Push delay p99, s | Reconnects |
|---|---|---|---|
| Before | 1,221, 3,033, 1,367 | 8.52, 0.48, 0.49 | 4,624, 0, 0 |
| After | 2,182, 1,543, 1,879 | 0.68, 1.10, 0.75 | 17, 158, 1 |

The first run had `--settle-timeout 4s` and 58,534 violations, whose kinds I did not keep. With 300 ms, the final code had 12,875, all of them mutations that were still unanswered. The four runs with 40 s had none.

The delivery p99 of 249 ms [after the fault `overload`](failover-runs.md) is unlikely to come from admission: three times scale 0.02 does not overload 32 cores. At six times scale 0.01 on 5 cores, each second's p99 was under 60 ms from the
second after the end. The window of that check has about one write to the hub, whose deliveries exceed 1% of all, so one stall of the host suffices. That was not shown.
