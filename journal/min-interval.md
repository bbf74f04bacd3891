# A minimum interval for a subscription

## Problem

A live map of 50 trucks got 64 pushes a second, and 200 such maps went stale. A client could drop updates, but the server had already run the query for each.

## Options

| Option | Verdict |
|---|---|
| Holding results back in the gateway | It saves pushes but no runs. Rejected by argument |
| One query for all intervals, throttled by the shortest | Each member would need its own timer, held result and staleness. Rejected by argument |
| **The interval is part of the query's key** (chosen) | All members are due together. It costs one more query for each distinct interval |

A deferred commit only marks the query's cell. That already keeps a later label exact, and holds the subscription's progress. When the interval ends, the query is scheduled as if for a commit at
the newest stamp, so none of the rules for staleness needed a case for intervals. The lease adds the interval to a held subscription's complete time, and so the clients need no rule either.

A member that subscribes or advances needs a refresh at once. My first design sent that result to all members, so users who write often would have cancelled the interval of everybody
else. The others now get it when the interval ends.

## Cost

A group has one interval for each of its queries, so it can get as many pushes in an interval as it has queries. Each sweep for progress visits the members of a query that has a deferred commit.
