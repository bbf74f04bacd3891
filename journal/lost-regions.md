# Queries and groups beside a region without a majority

## Problem

A query never runs on a span whose frontier is below its snapshot, so a lost region was thought to hold no worker. A frontier that has reached
the snapshot says nothing about the future, though, and the group's own runs did not look at frontiers at all.

| Reproduction | Before | Cause |
|---|---|---|
| `first-runs-with-lost-majority`: 1,000 uncached subscriptions, then the region fails | A query of another table took 9.0 s | 128 first runs waited for their read timeout of 10 s, and that many suspend all others |
| The same with 3,000 re-runs | Queries of other keys timed out | They took all 512 slots for blocked runs |
| 3,000 parked queries of 1 ms on two workers | A query of other keys timed out | Each runs every 500 ms to see if it still reads the region, in the queue of new subscriptions |
| `group-with-lost-majority`: a member reads the region only at the round's timestamp | No push and no `stale` | The member's run at that timestamp waited 10 s. Staleness was a property of members, and each was current |
| Two members that take 1.2 s each, one after the other | No `stale` after 2 s | The same: the waits of a round add up |

## Options for runs that wait

| Option | Result |
|---|---|
| A short read timeout | Not built. A read that needs longer never completes, and 20,000 re-runs would pass through 512 slots in 40 timeouts |
| Read only spans whose frontier is recent | Not built. A server whose feed lags would never read anything |
| A limit of blocked runs for each region | Not built. One node leads over a hundred regions, so their limits add up to more than the whole |
| A key is stalled if its frontier has not moved for 300 ms. Repeat a read with timeouts of 400, 800, 1,600 ms, and check between them | 4 of 100 seeds failed, with up to 1.9 s. A region that stops answering reads before its frontier stops is noticed only at the end of a long attempt |
| The same test. After 400 ms, repeat the read once on a task of its own, and check every 50 ms | Chosen. 200 of 200 seeds stay under the scenario's 1 s |

A run that meets a stalled key is parked like one that meets an unresolved key. The first attempt stays on the run's task, since nearly all reads
end there and a task would cost each of them a copy of its keys and two wake-ups. The price is that a read slower than 400 ms takes 400 ms more. At
that age the client would also declare a silent node lost and send the read again.

Until a failure is detected, it cannot be told from slow storage, against which the limits are meant. So other uncached queries can still wait
once, for about 400 ms, or 650 ms if the blocked runs first waited for each other's reads.

I expected a second cause in ranges that contain a leftover lock. Storage ends a range before a lock, so the next read starts at an unresolved
key and the run is parked.

## Groups

The run at a round's timestamp uses the same test, and its failure skips the round: the member already has a result at a higher label. Making that
run abort on any unresolved key, as a query does, would also skip rounds under healthy lag, and a group of many busy members might never finish one.

A group also measures its own lateness, from when the oldest undelivered change made a member's query pending. That covers every cause, the
unknown ones too.

## Other missing notices

To find more of the kind, the simulation now requires a push or a `stale` within 2 s of every due push, in any outage but a fault of the
subscriber's own server (`history/stale.go`). It found two causes that have nothing to do with groups:

| Cause | Found in | Fix |
|---|---|---|
| A re-run reads a new claim, and moves subscribers to new queries. A notice is dropped if the subscriber is ahead of the query's label, and a new query has none. Had it read a lost region, they would never have been told | 1 of 3 `overload` seeds | Drop it only if the query has advanced too. The new query also inherits the time already waited |
| A query with over 64 subscribers counts as current once it has its label, while the delivery still waits for workers | 6 of 20 `overload` seeds | The delivery has a timer of its own |

I first blamed the moved subscribers' lateness on the restarted clock alone. Fixing that changed nothing, which exposed the dropped notice.

A subscription without a first result is not checked. While the oracle is silent, its notice can take 3 s, since it may queue behind one request
that is about to time out. It holds no data from this server meanwhile.
