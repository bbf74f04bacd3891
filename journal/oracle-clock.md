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

## Revision: a lag is known, and affects answers

That design [gave wrong answers](bugs/time-stays-behind.md) while it waited for a confirmation. Options for that period:

| Option | Verdict |
|---|---|
| Follow the clocks, and hold back only the removal | A wrong step would still hide rows, and make `isPast` true, for good |
| Issue no timestamps, or commit nothing | Simplest, and no commit would be misdated. But a power cut of 6 minutes would stop all writes until an operator came |
| **Refuse the runs whose validity ends between the two times** | Chosen. `ValidUntil` already says which runs those are |

Each store keeps the newest timestamp that it has heard of, advanced by its monotonic clock, and sends that in its peer batches. A new leader follows the quorum's clock at once as far as any voter has
measured. So only a stop of all voters is unmeasured, and elsewhere the limit could fall from 5 minutes to 10 s. A cluster without lifetimes follows measured steps of up to a day, since a larger step moves the floor of requests
into the future. A lower limit there would have delayed the jobs of every suspended virtual machine.

No cluster version guards the new fields. A process that ignores them behaves as before, and storage refuses its late commits.

## Costs

- A wrong step of under 10 s is followed, as is one of under 5 minutes during a [reboot of all voters](bugs/step-during-stop-is-followed.md). Without lifetimes those limits are a day, and none.
- A right step of over 10 s needs a confirmation once rows expire. So does a suspension of all voters' machines.
- A clock that is behind still dates rows in the past, and those expire early. Only the alert helps.
- `readset dev` and `cluster up` set `FollowsClockSteps`, because a suspended laptop's monotonic clock stops.
- A floor of requests that an earlier release stored in the future stays. Lowering a floor would let a retry run twice.
