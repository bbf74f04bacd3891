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
