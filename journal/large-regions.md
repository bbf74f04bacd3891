# Large regions

## Problem

A region of 512 MiB gets about 12 commits a second, so Raft batches nothing. One group needs 0.35 of the storage CPU of 800. But a region could not grow:

- A snapshot was one table file. It began again after any stall, pinned the old data of its whole node, and was read on the region's actor.
- Once an eighth of a region was rewritten, every replica scanned all of it, and the leader did so twice.
- Placement ignored bytes. Nodes held 2.7 to 5.8 GB, and nothing left a filling disk.

## Resumable snapshots

| Option | Verdict |
|---|---|
| Split a large region before it is copied | Each repair would undo the gain until a merge follows |
| Install the state first, follow the log, and pull the rows afterwards from any replica | It needs no log retention, and was the first choice. But a voter would then acknowledge entries without having the rows. Two such voters leave one copy of the data, and demoting a voter first lets one more failure stop the region |
| Stage all pieces as files, and ingest them at once | A lagging voter needs twice the space, and the files need their own recovery |
| **Replace the rows in place, and install the state last** | Chosen. Raft sees an ordinary snapshot, and "rows may be ahead of the applied index" already held after a crash |

No piece needs a consistent view. Versions are immutable, and the writes to one key are logged in timestamp order. So whatever the log writes again is followed by every later
version of that key, its tombstone included.

The model (`internal/testing/model/snapshot`, 468,297 states) shows that four rules are needed:

1. The sender has applied the stored state's index.
2. A later state starts without pieces.
3. Applying any entry discards the partial snapshot. The entry could write a version that the sender has swept along with its tombstone, and the state would then skip the tombstone's entry.
4. A piece clears the marks of rows that a former leader wrote ahead of its log. The first model could write ahead only the very next entry, and so missed this rule.

The index of the state is replicated, so that followers keep the log for a successor. The first rule for releasing that log used Raft's pending snapshot index, which a *new* attempt raises. A stall
of 15 s then sent the region twice. It now waits for the recipient's acknowledged index.

Placement used to drop a learner 2 s after its store fell silent. If the copy takes longer than `--repair-delay`, it now waits until that store counts as dead.

**Cost.** A region does not split during such a transfer. Each replica keeps the log of the transfer's duration, where only the leader did. A resumed replica is swept once.

## Buckets

A bucket is only a key range with counts. A measurement divides one above 512 MiB, and a sweep is ordered for the buckets whose writes pay for a scan. No result of a command depends on the counts, so a replica of an earlier release
may ignore them. A bucket is measured after a sweep only if that sweep deleted something, which spares a table of inserts the leader's second scan. Pieces of snapshots are cut by bytes, and not at buckets: an interruption
then repeats 2 s instead of 16 s.

The span of an intent is cut at buckets, so a large transaction holds and resets no more keys than before.

## When a region splits

The system leader tells every store the size that placement needs, from the whole cluster's bytes. A store's own bytes would be simpler, but a new store would then split the first large region that it leads.
A region splits by load at 2,500 commits a second only if its actor is 60% busy, and otherwise at 20,000.

`dispatch --scale 0.1` with all servers on 8 otherwise idle cores, three alternating runs, without request homes:

| Raft groups | Storage cores for 5,000 commits a second | Claim p50, ms | Claim p99, ms | One participant |
|---|---|---|---|---|
| 807 | 2.37, 2.56, 2.67 | 68, 55, 39 | 251, 166, 100 | 0.1% |
| 4 | 2.22, 2.14, 2.09 | 32, 26, 32 | 97, 92, 103 | 42% |

That is 0.84 of the CPU, and not the 0.53 of a saturated storage tier: shorter queues make smaller batches.

Repair of an erased node with 4 GB, beside 200 commits a second, with the recipient and then a sender killed for 3 s. One run each, on busy cores:

| | Regions | Time | Sent |
|---|---|---|---|
| Whole snapshots | 13 of about 300 MB | 118 s | 4,360 MiB |
| Resumable | 7, of up to 1,534 MB | 112 s | 4,125 MiB |
| The same, with spread senders | 7, of up to 1,533 MB | 126 s | 4,090 MiB |

Two senders would need about 75 s, so spreading them showed no gain here. The likely cause is that the other node leads every region once a sender has been killed, and a region with a learner keeps its leader.

**Cost.** Data that grows at one end leaves the regions behind it at their size, so their number grows with the logarithm of the data: 7 above, where even growth gives 3 or 4. Going from three nodes to four splits the data
into 16 or more regions. Only [merges](merges.md) undo either, or help an existing cluster.

## Reads outside the actor

Each commit looked up its request record, and each insert its key, on the actor. Without the page cache that raised the p99 4.5 times, and a large region has more commits to delay. The lookup now runs
before the part takes its locks, and the state marks it as outdated if it writes one of its keys meanwhile. Reading under the locks needs no marks, but lengthens the locks, and makes a duplicate wait for
them before it hears that it has committed.

During the lookup, a transaction may be a copy of a transaction that has committed. The randomized test of `txn` found a late resolve that answered such a copy with `ABORTED`. No refusal is final in that phase either.

Three paired runs of `dispatch --scale 0.02` on two busy cores used 0.62, 0.49 and 0.54 storage cores with the change, and 0.57, 0.58 and 0.48 without. 

Two more reads left the actor later:

- **Old log entries for a follower.** Raft asks for them synchronously. The log answers with none, fetches 4 MiB on another task, and then makes Raft try again. Answering "compacted" instead would start a snapshot.
- **Outcomes, for a split, a merge or an export.** Applying a split cannot wait for another task, so each stored chunk now stays in memory, at 24 bytes an outcome beside the index. The parts of a split have equal
  copies, which `unique.Make` shares also after a restart.

A follower still reads its own state once after it has installed a snapshot.

## Placement by bytes

One weight for count, writes and bytes lets empty regions make up for bytes. So regions of 64 MiB or more are balanced by bytes alone, and the others around them. In the planner's model, with 15 large replicas a store:

| Largest store against the smallest | 60 stores |
|---|---|
| Moves between copysets only | 1.22 |
| Then moves of single replicas | 1.07, with 6.2 peers a store |

With 4 to 12 stores the result is 1.04 to 1.08. Hot regions are still placed by their writes only.

On real nodes (`TestLargeDataBalance`), a fourth node joined three with 9 GiB each, beside 200 commits a second. The four regions, of up to 4,324 MiB, split into 24. The nodes ended with 6,872 to 6,964 MiB of replicas, and
6,926 to 7,190 MiB of files. With 7 GiB each, the replicas ended 1.10 apart.

## Senders of a repair

Only a leader sends snapshots, at a limited rate. The first rule moved the leaderships of *waiting* regions until the backlogs were even. It gained nothing on real nodes, and its test only summed the bytes of each
sender. A recipient takes two large regions at a time, and both could come from one sender, while the other's backlog waited. Now a store that sends two regions hands one to a voter that sends none, which continues
the snapshot, and the largest regions start first. That replaced the backlogs. In the planner's model, where two senders need 300 s:

| Regions, GiB | Even backlogs | With a sender's restart | Handing over | With a sender's restart |
|---|---|---|---|---|
| 1, 2, 3, 4, 10 | 542 s | 542 s | 302 s | 310 s |
| 5, 5, 5, 5 | 452 s | 452 s | 301 s | 309 s |
| 10, 10 | 301 s | 601 s | 301 s | 308 s |

On real nodes (`TestLargeDataRepair`): three nodes with 9 GiB each, on a quiet machine of 32 cores, with the stores in memory, `--snapshot-rate 128MiB` and 200 commits a second. One node is erased. The
recipient is then killed for 3 s, and later a sender. Alternating runs; two senders need 36 s without faults:

| | Regions | Repair, s | CPU of the whole run, s |
|---|---|---|---|
| d8c76a2 | 31 of up to 424 MiB | 69.6, 62.8, 72.2 | 132, 130, 156 |
| Large regions | 4, of up to 4,326 MiB | 45.7, 43.4, 54.9 | 154, 173, 170 |

The additional CPU was not profiled. The sweep of each resumed replica is the likely cause.

Pieces from followers would also share the last region between two senders. They need a second protocol for who retains the log, and were not built.
