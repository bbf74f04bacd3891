# Which voters confirm a timestamp

## Problem

At a third of the fleet, timestamps were 3.1 of the 9.6 frames for each commit ([fleet.md](fleet.md)). Each batch went to the oracle's leader and to both other voters, though a quorum needs one of those.

## Options

| Option | Verdict |
|---|---|
| Both witnesses | A paused witness costs nothing, but each gets as many packets as the leader |
| The leader confirms itself | Two packets for all batches of a round, but a second round trip for every commit |
| One witness, and the other after the retry interval | A paused witness stalls every commit for 100 ms |
| **One witness, and the other once the first has taken twice as long as the leader** (chosen) | It needs no timer, since a busy process flushes at each message. An idle process notices at its next tick |

The rule for accepting a timestamp is unchanged, and so is its model. The first three were rejected by argument.
