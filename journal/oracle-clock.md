# The oracle's clock, once rows expire

## Problem

Timestamps followed the time of day of a quorum, and never fall. A step of a day on two of three nodes would expire a day of rows for good. After a step back they stood almost still, which would stop expiry.

## Options

| Option | Verdict |
|---|---|
| Guard the clock of every cluster | One mode. But no monotonic clock measures a stop of the whole cluster, so every cluster that was off overnight would run hours late until someone confirmed it, with nothing to protect |
| Delay removal by a day | Hidden rows never return, since labels never fall |
| **Guard from the first lifetime on** | Chosen. The catalog, or a restore, sets a flag in the system region before the first row can expire |

A guarded oracle adds monotonic time, and moves toward the time of day by at most a tenth of that. A new leader starts from the ceiling in the log, and takes a lead of up to 5 minutes at once, since that is normally the
outage. A larger lead is not followed at all: slewing toward a wrong clock would also remove rows early, only more slowly. The confirmation is the existing `skip_to_timestamp`. The command refuses if its own machine disagrees with the storage nodes.

## Costs

- A wrong step of under 5 minutes is followed.
- A clock that is behind still dates rows in the past, and those expire early. Only the alert helps.
- `readset dev` sets `FollowsClockSteps`, because a suspended laptop's monotonic clock stops.
- A floor of requests that an earlier release stored in the future stays. The guard prevents new floors of that kind only in a guarded cluster, and lowering a floor would let a retry run twice.
