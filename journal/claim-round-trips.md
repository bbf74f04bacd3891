# The round trips of a contended claim

## Problem

At a 2 ms round trip, a claim takes 26 to 34 ms to reach the boards. The target is 20, and then 14.

## Trace

Throw-away log lines in the servers of one run of `dispatch --round-trip 2ms --rate-factor 0.5 --sockets 300`, on 4 cores of a busy machine: 27 loads with 4 contenders each.
The run's claim p50 was 27.8 ms. A round trip through the emulator and both processes took about 3 ms. The medians below sum to 23 ms with the client's round trip.

| Step | Round trips | Median, ms | Needed? |
|---|---|---|---|
| Client to server, and the push back | 1 | Not traced | Yes |
| The run reads the truck's bookings, an uncached range | 1 | 3.2 | No, if the range is empty |
| Prepare to the leaders; timestamp; replication with two syncs; answers to the coordinator | 0.5 + 1 + 1 + 0.5 | 13.1 | The last 0.5 is not, for the boards |
| Resolve to the leaders, which answer the waiting requests for values | 0.5 + 0.5 | 3.7 | Only the second half |
| The board runs | 0 | 0.1 | It read storage in 3 of 54 runs |

The winner never retried. So 6 round trips are on the path, and neither the losers' retries nor the board's new last load is usually among them, as I had assumed.

## What can go

None of this is built.

| Change | Saves | How |
|---|---|---|
| Assume that an uncached range is empty | 1 | As an insert does for its key: the leader checks the range under its shared lock. A wrong assumption costs 2, so a server must count by function how often it is right. A new field of `Prepare` |
| One participant | 1 | The entry is the commit, and the leader answers for the values at once. Large regions give this to small clusters |
| Participants exchange their votes | 0.5, otherwise | The rule of recovery, unasked |
| The oracle in the data's own Raft group | 1 | The entry's commit confirms the oracle's term. Small clusters only, and a change of format |

The first two leave 4 round trips; with the last, 3.

## The losers

A loser gets its answer a median of 23 ms after the winner. It waits for the value (1), after a conflict also for a reservation (1 to 2), and then commits
a transaction without writes (3), whose shared locks and reservations conflict with the other losers': one traced loser needed two such attempts.

An attempt that writes nothing needs no validation if its snapshot was issued after its request arrived, as a refusal already shows. It would commit only its record,
with one participant and no lock on the load. That removes the conflicts among losers, and needs the freshness of a snapshot to be known for each member of a group.
