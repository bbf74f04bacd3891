# Shared subqueries

## Problem

A claim changes the list on a board, so no [patch](patching.md) applies. Each personalized board then computed the same 25 loads again.

## Design

A subquery is an ordinary run within its parent's snapshot. The scheduler keeps recent outcomes in a table of 128 slots, keyed by function, version, arguments, depth and stamp.
An outcome serves the callers who agree on the claims that it read, and its read set is copied into each parent's. An outcome for one stamp needs no invalidation.

| Option | Verdict |
|---|---|
| Subqueries as queries of their own, with edges to their parents | It saves the copies of the read set, but parents would wait for children to reach a common label, as groups do. Rejected by argument |
| Parents wait for a run in progress | One caller's slow run would delay others. Each worker runs a missing subquery itself instead, at most once for each stamp |
| A cycle is an error that a function may catch | The outcome would depend on who called it, and could not be shared. The error now fails every parent |
| The parent's version covers its subqueries | Names are only known at run time. A query that has run a subquery runs again after every deploy |

## What failed

The first TypeScript version parsed the shared text with the engine's `JSON.parse`. That cost more than computing the board: three alternating runs of a herd of 24,000 on a quiet
machine took 220 to 227 µs a subscriber, against 164 to 182 without a subquery. I had assumed that parsing was cheap. The members of a result are now lazy properties,
which the encoder copies as text. Go has `RawResult` for the same reason.

## Result

`hot --results personalized,composed --variants claim --subscription-servers 1`, one run each on four cores of a busy machine:

| CPU of all nodes for each subscriber | Without a subquery | With one |
|---|---|---|
| TypeScript, 5,000 subscribers | 254 µs | 122 µs |
| Go, 8,000 subscribers | 88 µs | 53 µs |

## Cost

The reads of a subquery were not traced at first, so a change that would be patched ran the parent instead: 50 µs against 18 with Go. [subquery-patches.md](subquery-patches.md) removed that cost.
The table retains up to 64 MiB.
