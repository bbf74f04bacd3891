# The oracle publishes the change feed

## Problem

At `a97cea8` a query could run at a commit's timestamp only after every node that it reads had resolved that timestamp: ask the
oracle, probe a quorum, send each server a frame. One round costs nodes x servers frames and nodes x peers probes, whether one key
changed or a thousand. The rounds were affordable only every 20 ms, which put a clock into every layer, and the slowest node set
the tail. Every server also received every value.

Sequential round trips of a claim at `a97cea8`, without the waits for batches: client and back 1, two storage reads with their probes
up to 4, prepare and answer 1, oracle 2, replication 1, and for a node that is not batching, resolve 2 and progress 2. That is up to 13.

## Options

1. **Keep per-node frontiers, and run rounds back to back.** The cost per round stays, so on loopback idle cores spin, and at the
   fleet's size a server gets 24,000 frames a second. It needs a clock again, and a registry of interests on every leader.
2. **Validate at the oracle, as FoundationDB's resolver does.** No locks and one timestamp for a transaction, in as many round
   trips as option 3. But a timestamp then exists before any leader knows of the write, so a slow server stalls readers, a
   100,000-row read set is checked on the one thread that everybody needs, and each leader needs a cache of read timestamps.
3. **Lock first, as before, and let the oracle publish the keys** (chosen). Every commit passes the oracle anyway.

## Design

**Grants.** A leader locks and validates as before, and then asks the oracle for the transaction's timestamp, naming the keys that
it writes there. The oracle waits until all participants have asked, and issues one timestamp T to all of them. It may repeat a grant
to a participant that asks again, so a transaction locks at most once in a region. A participant that has no grant may refuse at any time, and has then written nothing.
If a failover gives participants different grants, the commit is at the highest, as before.

**Intents.** With each grant the oracle appends (T, all written keys of the transaction) to a log in memory. An intent says that these
keys may change at exactly T. Servers poll the log: a frame (from, to] has every intent in that interval. A frame needs no quorum,
since a later oracle starts above the ceiling. So no key changes at or below `to` unless an intent has named it, and nodes without
commits take no part.

**Values.** A server that caches a named key holds the key's frontier at T-1, and asks its leader for the changes in (T-1, T]. The request
arrives while the prepare replicates, waits for the lock, and is answered as the transaction commits or aborts. The key's readers are marked when the value
arrives. A server that does not cache the key marks them at once, and they then read storage. A fill read at L is checked against every intent
above L: it takes the values that are known, and otherwise answers only snapshots below the intent. The interest of a server is thus its own cache, and no other process has to know it.

**Gaps.** A new oracle has no intents up to its predecessor's ceiling B, and any oracle forgets old ones. A server at P then holds every
span at P, and asks each leader for the changes in (P, B]. A leader answers from the recent commits that every replica keeps, names the
keys that are still locked, which the server asks for again, or says that the span must be reset. A large transaction's intent
names spans instead of keys, and is resolved the same way.

**One round trip for a timestamp.** The requester asks the oracle's leader and its other voters at once. It accepts a timestamp of term
t when a quorum of the voters that the leader names has reported term t, in answer to a request sent after the locks were taken.

**The fence.** A leader may serve a read at T only if no successor has committed at or below T. A leader marks each transaction that locks
before it has accepted a grant in its term, on every copy of the request, and the oracle's *fence* F is the timestamp of the last marked grant, or the start of its term. So between F and
T no leader got its first timestamp, and a leader that a quorum has confirmed after F was issued is safe for T. A reader
sends min(F, T), from any pair (T', F) with T' >= T, or else T. A committed entry with timestamp X confirms its leader for X, and otherwise Raft's
ReadIndex does. In a steady cluster no read waits for a quorum, and the probes that confirmed all leaderships of a node are gone.

**Early resolve.** A leader that learns a prepare's outcome writes the rows and releases the locks at once. The resolve enters the
log with the region's next entry. A successor that finds the prepare without its resolve takes the locks again, and recovers it. An abort that is only inferred from a
dropped outcome is never early.

**Dropping outcomes.** A leader that is safe for X reports w = min(X, the lower bounds of its transactions whose resolve it has not applied from the log). Every
transaction that committed at or below w has its resolve in that region's log. Any replica drops a commit's outcome, without a log entry,
once the transaction is below its region's floor and every participant has reported w at or above the commit.

A claim then takes 7 round trips: client and back 1, two reads 2, to the leaders 0.5, oracle 1, replication 1, to the coordinator and
back 1, and the value to each server 0.5.

The first text of this design had two holes and omitted three rules. The models found them before the code was written ([model.md](model.md)).

## What the simulation found

The first 2,500 seeds found no wrong result, and three other faults:

| Seed | Fault | Fix |
|---|---|---|
| 451, 2433 | A region had no leader for good. Its members had forgotten, in a crash, that a removal was committed, and the removed replica was gone. With the log outside Pebble, nothing saved the commit index for 10 s | A member logs the commit of a membership change |
| 2446 | A store kept leading a system region that had moved away, and acknowledged its own reports | It asks for the cluster's description while no quorum responds |
| 1158 | A frontier fell, when a new leader locked a key that its predecessor had reported as settled | A repeated request only narrows the held keys |

The next 6,500 found four late stale notices: a query's delay was counted from the arrival of its intent, and not from the commit.
A group's own delay had the same fault, which showed in 1 of 1,400 later seeds.

`congested-feed` failed in 2 of 100 seeds: a server never caught up on a link with 1.5 times the rate that it needed. Each request for a value was
repeated after 250 ms, every copy was answered, and the 4.5 answers per request kept the queue long. Now a request is repeated only if a later one
has been answered, or no answer at all has arrived for 250 ms. The first attempt repeated nothing for a second after any late answer.

## Measured on the way

- A request for a value first asked for a confirmation, and then waited for the lock. The fence moves with every leader's first grant, so half of the
  commits paid for a ReadIndex while placement was moving leaders (26,600 in 10 s at scale 0.1). The end of the lock usually makes the answer certain, so
  the confirmation now comes last: 5,400.
- Readers of a cached key were first marked at its intent, and parked until the value came. Checking the parked queries at each update took 4% of a
  saturated server.
