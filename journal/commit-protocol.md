# Commit protocol: what a participant is, and who may abort

## Problem

A multi-region transaction is committed exactly when all its prepares are durable. Recovery must find
every prepare with no coordinator, while regions split and move. The starting design named
participants by key span: a split passed prepares and refusals to both halves, and recovery collected
answers until they covered every key.

## Options

1. **Participants are spans** (the starting design). Recovery needs span arithmetic, a directory to
   find the current owner of each key, and split code that divides a prepare. Each is a place where
   other systems have shipped bugs. Not built.
2. **Participants are region ids, and a split waits** (chosen). Regions did not [merge](merges.md) then, and the left part
   keeps the id, so everything recorded about a transaction stays with one id forever, provided that no
   prepare has keys in the part that leaves. The split therefore acts as a lock on that part: it makes
   new transactions wait, lets the current ones finish, and gives up after 100 ms, so that a transaction
   in doubt cannot stall writers. Apply checks the same condition. The cost is that a region with a
   prepare in doubt cannot split beyond it until recovery ends.

Recovery asks the stores named in the prepare, and every third time all stores. It needs no directory.
Any replica may answer from its applied state, because "prepared at p", "committed at c" and "refused"
are facts about the log. This lets recovery finish even when the other region has lost its majority
after applying the prepare.

## Aborting without a log entry

The starting design aborts only through a durable refusal, because a delayed copy of a prepare could
succeed after its first copy failed. That adds a Raft round to every lost race, and a contended claim
has four losers. Instead a prepare names the leader's term, and no other term accepts it. A refusal
that the leader remembers in memory is then permanent: within the term by that memory, and afterwards
because the term is over. `Failure.is_final` marks these. Everything else (not leader, wrong term, too
old) is doubt, and goes through the log.

Wrong guess: at first `WRONG_REGION` was never final for a one-region transaction, since a copy of it
might have committed before the split. Every commit that raced a split then came back as "outcome
unknown". The request record decides that question unless its anchor has left the region, so now only
that case stays in doubt.

## Dropping outcomes

A commit's outcome must outlive every other participant's prepare. Options: the coordinator sends a
"forget" message (needs a second path for dead coordinators); or each leader, every ten seconds,
re-sends the resolve to the other participants and drops what all have confirmed. Only the second is
built. It costs n^2 batched messages for n participants, off the commit path.

## Lock table

A region has a handful of transactions in flight, so the table is a list, and each transaction keeps
its spans sorted. Two transactions are compared by binary search of the smaller in the larger, which
keeps a 10,000-row transaction cheap to check against small ones. The list is capped at 1,024.

Wait-die alone lets a large transaction starve, because it loses at validation and not at a lock. After
failed attempts the server reserves the spans that it read: younger writers are refused for a bounded
time. A reservation is only in memory and holds no frontier, so losing one costs a retry.
