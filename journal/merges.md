# Merging regions

## Problem

Regions only split. An index that starts with a time leaves 400 to 1,500 empty regions a day, and a mutation that scanned 20,000 of them never
committed. Existing clusters also keep their many Raft groups, which cost up to three times the CPU of one.

## Protocol

The *target* absorbs its right neighbor, the *source*. The target keeps its id and start key, so an id still names one start key for as long as it exists. No row
moves, since both regions are on the same stores. An *attempt* is the pair (target id, target generation). **Only the target's log decides it:** the attempt
commits if a `Merge` command is applied at that generation, and is aborted by any other entry that raises the generation. A split and a change of membership do so
already, so repair never waits for a merge.

1. **Plan.** Placement moves the source to the target's stores. Once neither has a learner, a joint configuration, a lagging voter or a snapshot in progress, it sends the
   source's leader the attempt and the target's descriptor.
2. **Freeze.** That leader drains its transactions as for a split, and proposes `Freeze{attempt, source's generation}`. From the proposal on it serves no read above its
   newest timestamp, as for the keys that leave in a split. The command fails at apply if the source is frozen, has a prepare, or has another generation than the one at which the
   leader compared the two descriptors. A frozen region applies no command that changes its rows, floors or outcomes, and no change of membership. It still elects leaders, answers from its outcomes, and reports its watermark.
3. **Acknowledge.** Each replica of the source waits until the local target has the generation of the attempt. It writes a checkpoint, syncs the engine and the write-ahead log, and then acknowledges *that attempt* to the source's leader. The second sync raises the
   count by which peers detect an old disk.
4. **Merge.** With the acknowledgements of **all** replicas, the source's leader asks the target's leader, which proposes `Merge{attempt, source id}`. It fails at apply unless the generation is the
   attempt's. Otherwise the replica stops the local source's actor, takes its state, and writes in one batch: its own new checkpoint, the deletion of the source's state and log, and a tombstone
   that refuses every replica id of the source. It needs no sync: a crash brings back both, and the entry is applied again. A missing or unfrozen local source is a violated invariant.
5. **Abort.** A source that has been frozen for 500 ms asks the target's leader for `AbortMerge{attempt}`, which raises the generation if that is still the attempt's. Any replica of the
   target whose applied generation is higher, and which does not list the source as absorbed, may report the failure. The source's leader then proposes `Thaw{attempt}`, which has no effect on another attempt.
   If the target has itself been absorbed, its absorber answers.

### The merged state

| Part | Rule |
|---|---|
| End key, buckets, sweep queue | The source's are appended. The two buckets at the boundary become one if they are small |
| Generation | Above both, so that a route or report of the target replaces any of the source |
| Floors; `max_commit_timestamp`, `max_request_millis`, `max_legacy_request_millis` | The maximum. A source with records of format version 1, which lie at its start key, is not merged before they expire |
| History | Both lists, and the higher floor |
| Outcomes | The source's chunks are added under new numbers. `maxSnapshot` is recomputed, since lookups rely on its order |
| Absorbed ids | The target's, the source's, and the source's id. They stay with the target in a split, and are never dropped: a lock may be in doubt for any time |
| Request records | Nothing: they are keyed by routing key |

Each store maps the absorbed ids to their absorber, which serves two things for them:

- **A query about a transaction** gets the stored outcome, or else `TOO_OLD` below the floor, or else `ABORTED`. It never gets the absorber's own prepare, and logs no refusal.
- **The watermark** of an absorbed id is the absorber's. Otherwise the other participants would keep their outcomes for good. A store asks for it by id, since listing 20,000 ids
  in every answer would take 440 KB.

Any other request for such an id fails with `NOT_LEADER`, which is not final. A server's holds are keyed by span, so it asks the new owner of the keys. The directory
and the routers need no list of ids: a region keeps its start key, so it has ended once a later descriptor of another region has that key.

### Snapshots and removals

- A replica of the target lags by one merge at most, because of the wait in step 3. So a snapshot that is wider than its recipient overlaps exactly one local region, which is frozen for it.
  The recipient stops that source when the transfer begins, and deletes it **after** the installation. A restart in between finds the overlap, and finishes the deletion. If the transfer
  fails and the log arrives after all, the stopped source is still there.
- A removal notice destroys a frozen source only if the store has no replica of the target with a state from before the merge.
- A frozen replica does not sweep, and a replica that learns of the freeze by a snapshot acknowledges it like any other.

## What the implementation changed

The first version of this entry was written before any code. These parts of it were wrong or missing:

| Found by | Problem | Rule |
|---|---|---|
| Writing down chains of three | A store may lack the target altogether, while it waits for the split of an ancestor. A snapshot may skip many merges. "No local target" then does not make the source safe to destroy | The acknowledgement waits for the local target. That also removed the list of absorbed ids in snapshots, and the new test for resuming a partial snapshot: a split and a merge at one key need the recipient to have applied the split |
| Reading the fence again | "Waiting for all replicas removes the need to raise the fence" was wrong. A *removed* replica of the source may still lead, and its successor raises the fence only if it commits. `stale-leader-merge` shows the stale read | The target marks its requests for timestamps again, until one from after the merge is granted |
| Reading the watermarks again | A region that absorbs its own child would wait for the child's watermark, which is its own | An absorbed child counts as resolved |
| Reading the lookups again | A delayed prepare can look up a key that has left in a split and then returns in a merge | A merge outdates every lookup |
| Reading the backup again | It asks each region for all of its request records, so it would list those of a merged region twice | The request names its keys |
| Reading the alerts again | An empty replica has no start key, so a new directory cannot tell that its region has ended, and it stays leaderless for good | It asks for its region's watermark, which the absorber answers |
| Reading the planner again | Draining one of four nodes raises the size of a split eightfold, so regions would merge, and split at its return | Draining stores count |
| `automatic-merges`, seed 312 | Voters count as lagging just after a move. The planner dropped the pair, balance moved the region back, and it reached generation 297 | A planned pair stays reserved while it lags |

## Which regions merge

Two neighbors merge if their sum stays below two thirds of the size, and half of the lowest load, at which a region splits, and neither has split for five minutes. Merging only *small* regions
would be safer, but would leave an existing cluster its regions of 256 to 512 MiB, which are the cost. Neighbors on the same stores are paired first, and otherwise the smaller region moves.

A manual split stays until a manual merge. An expiry would surprise an operator who splits on Friday for a load on Monday, and every test and benchmark that splits in advance would depend on its duration. A restore
does not mark its splits, since a backup of an old cluster has all the regions that should merge.

## What the models show

| Model | States | Rule removed | Result |
|---|---|---|---|
| Replicas: two logs, a slow store that crashes, 2 attempts; 3 with `-large` | 100,610; 3.3 million | A quorum of acknowledgements suffices; one leaves before the sync; one is reused for a later attempt | A deposed leader of the source serves a stale read |
| | | The source thaws on a timeout; a thaw names no attempt; a merge ignores the generation | Two regions own the keys |
| | | A snapshot, or a removal notice, destroys the source early | The slow target applies the merge without the source |
| | | A snapshot keeps the source | A replica stays frozen |
| Chains: three regions, the middle one in both roles | 6,389 | An acknowledgement does not wait for the target | A snapshot skips two merges |
| | | A frozen target applies a merge | The replicas absorb different states |
| | | Nobody reports the abort for an absorbed target | A region stays frozen |
| Transactions: three participants, recovery and collection | 388 | The absorber answers with its own prepare; outcomes are dropped; the source has or accepts a prepare | A partial commit |
| | | Nobody answers, or reports a watermark, for the absorbed id | A lock or an outcome stays for good |
| Summaries: requests, floors and one frontier, through merges and splits | 2,358 | The target keeps one of its own summaries, or drops the source's history | A request runs twice, a read misses a version, or a frontier skips a commit |

The drain, the directory, the fence and the order of a snapshot and the deletion of its source are covered by the simulation (`scripted_merges.go`), with 15 breakages.

## An old cluster

`TestUpgradeMergesManyRegions`: three nodes and two servers of d8c76a2 with 20,008 regions, all on four busy cores, under the checked load of the promise test, with `--merge-delay 20s`. One run, whose 29,195 mutations passed the checker:

| Phase | Duration | Longest time between commits | Regions afterwards |
|---|---|---|---|
| Upgrade of the three storage nodes | 22 s | 1.45 s | 20,008 |
| A node is dead for 10 s | 15 s | 0.53 s | 20,008 |
| Upgrade of the servers | 10 s | 0.36 s | 19,752 |
| Merges | 17 s | 0.26 s | 8,769 |
| A node is dead for 10 s, which stops them | 12 s | 0.48 s | 8,744 |
| Merges | 20 s | 0.08 s | 5 |

That run allowed 256 merges at a time. With five nodes, where most pairs need a move first, that took the cores from the load, whose usual rate is about 200 commits a second. One run each:

| Merges at a time | 20,008 regions to under 200 | Commits a second during the first half |
|---|---|---|
| 256 | 47 s | 37 |
| **64** | 114 s | 104 |

## Options rejected

- **A quorum of the source, with its log tail inside the merge command.** It merges while a store is down, but a slow replica must then replay a foreign log. Merges are never urgent.
- **The source's state inside the merge command.** The target would not wait for another actor. But the local source must be stopped anyway, since a snapshot of it could overwrite the target's rows,
  and the entry would carry megabytes of outcomes and still lack the history.
- **A first entry in the target's log.** The first sketch had one. The generation already orders a merge against everything that conflicts with it.
- **Moving prepares.** A transaction could then have two prepares in one region. Regions with a lock in doubt just merge later.

## Cost

The source's keys are unavailable for two commits and a sync of its slowest replica. If a store fails in that window, they wait for the abort, 500 ms. If the target loses its majority
then, so has the source, which has the same stores. Each absorbed id takes 8 bytes for good.
