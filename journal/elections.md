# Elections without per-region timers

## Problem

8,000 regions with Raft's own heartbeats at 100 ms are 320,000 messages a second while idle. Raft's
election timeouts also draw from `crypto/rand`, which a seeded simulation cannot replay.

## Design

Raft's election timer never runs. Stores exchange a probe every 100 ms, and a follower forgets its leader
when that store has been silent, or has not heard the follower, for 400 ms. Silence is counted in the
store's own ticks, so a store that was paused accuses nobody when it wakes. Leaders are ticked only while
a live follower is behind.

`CheckQuorum` is off, because its lease needs ticks. A follower drops a pre-vote itself while it still
hears its leader's store. That threshold is 250 ms, below the 400 ms of detection: with equal thresholds
the first pre-vote would usually reach a store that had not noticed yet. One live voter, chosen by region
id, campaigns at once and the others after about 120 ms, which avoids split votes and spreads the dead
store's leaderships.

In the simulated network, with 802 regions on 6 stores, reads of 20 regions all succeeded 434 ms and 391 ms
after killing one store and then another.

## Empty replicas vote

The first plan created replicas only from snapshots, which removes the merge of an empty replica with a
split. It fails on a minority fault: a store that was down during a split returns, gets the left half by
snapshot, and then the leader dies. The right half has one replica with state and one that does not exist,
so it cannot elect although two of three stores are up. Replicas are now created empty by their first
message, and keep their vote when the split or a snapshot gives them a state.

## Slow disks

Declaring a store with a slow disk dead would stop the cluster when all disks are slow at once, as on a busy
shared machine. Instead the slow store transfers its leaderships to peers that are not slow, which needs no
write on its own disk, and campaigns later than the others. If all are slow, nothing moves.

The same goes for a read that does not return. While one loop ran a whole node, such a read silenced the store, and its regions failed over.
With regions on a pool, the heartbeats go on, and a leader that is blocked in its turn can neither serve nor hand over (`stalled-actor`). The engine now counts
reads in progress, and after 300 ms the node sends the blocked leader's resignation for it; see below. A blocked region also blocks checkpoints, so
after 10 s the node stops receiving, which bounds its write-ahead log.

## Split votes

A vote that does not finish doubles the wait for the next campaign, up to 1.4 to 2.4 s, so that slow disks can elect at all. One seed in 15,000
(`overlapping-faults`) spent that wait on a vote that was already over. One of three voters was lost, another's disk was slow, and the two split their
vote just as the disk recovered. Each knew within 1 ms, but Raft still expected the lost voter's answer, and the region had no leader for another 2.03 s.

A lower cap would keep slower disks from electing. Instead a candidate counts rejections. Once the live voters that remain are no quorum, nobody can
win the term, so the preferred voter campaigns at once and the others wait anew. For lost messages, see [bugs/election-waits-after-lost-votes.md](bugs/election-waits-after-lost-votes.md).

## Removals

Without election timers, two removals left a region without a leader for good. Both have a scenario.

**A removed leader that has stepped down** (`removed-leader`). It hands over, hears of its successor's term, and the successor fails before
anybody else has. The other voters still follow it, since its store is alive, and Raft lets no removed replica campaign. The first rule
was that a pre-vote from a higher term makes a follower forget its leader, but nobody is left to send one. Now the removed replica sends a
pre-vote with an empty log. It cannot win, and a follower already forgets a leader that asks for its vote.

**A removal that only the leader knows to be committed** (`unannounced-removal`). The directory told the removed replica to go two plans after
the leader's report. If the leader's disk was then lost, the others still counted four voters, of which two were left. Logging the commit index
on each member helped only members that had heard of it (`power-loss-after-removal`), and a longer delay would only move the window. Now a
leader reports a change in progress until it has committed an entry that it appended after the removal, which carries the commit index to the
disks of a quorum. The directory sends notices only for descriptors that were reported with no change in progress. That replaces both the
delay and the extra log record.
