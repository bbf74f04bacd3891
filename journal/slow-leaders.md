# Leaders avoid slow stores

## Problem

In [the fleet](where-the-time-goes.md), the timestamp and the replication of a commit took 20 ms on the median store, and 50 to 85 ms on the slowest tenth. Those stores' hosts took 2 of their 4 cores, and any
program's round trip from them was three times the usual. A claim waits for the slowest of three leaders, but only for the faster follower of each. A store gave up its leaderships only from round trips of 60 ms on.

## Options

I replayed the samples of four runs, to see whether a store's past predicts its next second. Cells are the timestamp and the replication in ms, over the seconds of the stores that would lead, for the first run. The 79th percentile is the median of the slowest of three.

| Rule | Stores left out | Changes a second | Mean | 79% | 99% |
|---|---|---|---|---|---|
| None | 0 | 0 | 24.7 | 34 | 88 |
| Twice the median, averaged over 8 s, down to 1.4 times | 13 | 0.3 | 19.6 | 25 | 57 |
| 1.5 times, over 8 s, down to 1.2 | 19 | 0.5 | 17.6 | 22 | 46 |
| 1.5 times, over 3 s | 19 | 1.0 | 17.1 | 21 | 41 |
| 1.3 times, over 8 s, down to 1.1 | 23 | 0.5 | 16.7 | 20 | 42 |

The other runs gave the same order. I chose 1.5 times over 5 s, for at most a third of the stores, so that the others never lead more than after the loss of a zone.

| Not chosen | Why |
|---|---|
| Lower the 60 ms at which a store sheds by itself | That marks the cluster as degraded, stops the store from receiving replicas, and has no bound on the number of stores |
| Weigh leaders by the round trip | Leaves some leaders on the worst stores, and so the tail |

A store keeps a region that outweighs its share, since that region may be the cause and would then circle. Below 16 stores the rule is off, by argument: a store's own load then sets its round trip.

## Result

One run, in which a throw-away build switched the rule every 16 s, on quieter hosts than those above. The first 3 s after each switch are left out.

| | Claim p50, mean of the seconds | Claim p99, median of the seconds | Timestamp | Replication | Resolve | Commit |
|---|---|---|---|---|---|---|
| Off, 36 s | 45.2 | 238 | 10.6 | 4.8 | 8.6 | 25.5 |
| On, 35 s | 41.4 | 222 | 9.0 | 4.0 | 6.5 | 21.9 |

The p99 of that run was one server's. The benchmarks had waited for every store to lead its share, which cost two runs before I noticed.

## On 18 processes

An independent review stopped some of 18 stores for 25 of every 33 ms, under checked load on three busy cores. Both runs had no violation.

| Slow stores | Leaders |
|---|---|
| 1 | It led nothing after 7 transfers, and none followed in 40 s |
| 4 | They led nothing, and a drain took under 1 s. Three healthy stores also lost their leaderships for 5 to 15 s at a time: 97 transfers in 70 s |
| 7 | After 504 transfers, three slow stores still led their share, and two healthy ones nothing |

A store has only 4 to 7 peers, and nearly half of those three stores' peers were slow. So their median probably was a slow peer's round trip. A store now reports the lower quartile. A unit test shows that; these runs were not repeated.

## The oracle

I first left the oracle out: its own load lengthens its round trip by up to 70%, so it could circle, and each move delays every commit. But in two of seven runs its machine was slow, which added 10 to 16 ms to every commit.
It now leaves a slow store that has had twice the round trip of another voter for 20 s.

In one run of the fleet I added 14 ms to the packets of the oracle's machine. One store's timestamp went from 11 to 26 ms, and the claim's p50 from about 92 to 103. The oracle moved after 22 s. The claims of that second took 147 ms, and then about 90 again.

A timestamp also needs one other voter. In a run in which both were slow, it took 22 ms with a fast oracle. One of them is now [replaced](bugs/slow-system-voters.md).
