# Merging regions

The protocol is fixed and model-checked (`internal/testing/model/merge`). It is not implemented.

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
2. **Freeze.** That leader drains its transactions as for a split, and proposes `Freeze{attempt, target's descriptor, source's generation}`. From the proposal on it serves no read above its
   newest timestamp, as for the keys that leave in a split. The command fails at apply if the source is frozen, has a prepare, has another generation, is not adjacent, or has other
   stores. A frozen region applies no command but `Thaw`, and no change of membership. It still elects leaders, answers from its outcomes, and reports its watermark.
3. **Acknowledge.** Each replica of the source writes a checkpoint, syncs the engine and the write-ahead log, and then acknowledges *that attempt* to the source's leader. The second sync raises the
   count by which peers detect an old disk.
4. **Merge.** With the acknowledgements of **all** replicas, the source's leader asks the target's leader, which proposes `Merge{attempt, source id}`. It fails at apply unless the generation is the
   attempt's. Otherwise the replica stops the local source's actor, takes its state, and writes in one batch: its own new checkpoint, the deletion of the source's state and log, and a tombstone
   that refuses every replica id of the source. It syncs before it releases the source's span. A missing or unfrozen local source is a violated invariant.
5. **Abort.** A source that has been frozen for 500 ms asks the target's leader for `AbortMerge{attempt}`, which raises the generation if that is still the attempt's. Any replica of the
   target whose applied generation is higher, and which does not list the source as absorbed, may report the failure. The source's leader then proposes `Thaw{attempt}`, which has no effect on another attempt.
   If the target has itself been absorbed, its absorber answers.

### The merged state

| Part | Rule |
|---|---|
| End key, buckets, sweep queue | The source's are appended |
| Generation | Above both, so that a route or report of the target replaces any of the source |
| Floors; `max_commit_timestamp`, `max_request_millis`, `max_legacy_request_millis` | The maximum. A source with records of format version 1, which lie at its start key, is not merged before they expire |
| History | Both lists, and the higher floor |
| Outcomes | The source's chunks are added under new numbers. `maxSnapshot` is recomputed, since lookups rely on its order |
| Absorbed ids | The target's, the source's, and the source's id. They stay with the target in a split, and are never dropped: a lock may be in doubt for any time |
| Request records | Nothing: they are keyed by routing key |

Each store maps the absorbed ids to their absorber, which serves two things for them:

- **A query about a transaction** gets the stored outcome, or else `TOO_OLD` below the floor, or else `ABORTED`. It never gets the absorber's own prepare, and logs no refusal.
- **The watermark** of an absorbed id is the absorber's. Otherwise the other participants would keep their outcomes for good.

Any other request for such an id fails with `WRONG_REGION`, which is not final. A server's holds are keyed by span, so it asks the new owner of the keys. The directory
and the routers drop a region when they see its id absorbed.

### Snapshots and removals

- A snapshot of the target that lists a local region as absorbed destroys that replica **in the batch that installs it**. This goes by id and not by overlap, since the target may have split again.
  The pieces of a [resumable snapshot](large-regions.md) may replace the source's rows before that: they are then ahead of the log, like the target's own. The source's sweep must stop first.
- A partial snapshot is resumed only if no merge has followed its index. Today's test, an equal end key, would miss a split and a merge at one key.
- A removal notice destroys a frozen source only if the store has no replica of the target with a state from before the merge.
- A frozen replica that learns of the freeze by a snapshot acknowledges it like any other.

## What the models show

| Model | States | Rule removed | Result |
|---|---|---|---|
| Replicas: two logs, a slow store that crashes, 2 attempts; 3 with `-large` | 100,610; 3.3 million | A quorum of acknowledgements suffices; one leaves before the sync; one is reused for a later attempt | A deposed leader of the source serves a stale read |
| | | The source thaws on a timeout; a thaw names no attempt; a merge ignores the generation | Two regions own the keys |
| | | A snapshot, or a removal notice, destroys the source early | The slow target applies the merge without the source |
| | | A snapshot keeps the source | A replica stays frozen |
| Transactions: three participants, recovery and collection | 388 | The absorber answers with its own prepare; outcomes are dropped; the source has or accepts a prepare | A partial commit |
| | | Nobody answers, or reports a watermark, for the absorbed id | A lock or an outcome stays for good |
| Summaries: requests, floors and one frontier, through merges and splits | 2,358 | The target keeps one of its own summaries, or drops the source's history | A request runs twice, a read misses a version, or a frontier skips a commit |

They do not cover chains of three regions, the drain, or the directory. Those need scenarios of the simulation.

## Options rejected

- **A quorum of the source, with its log tail inside the merge command.** It merges while a store is down, but a slow replica must then replay a foreign log, and the
  target's next grant must raise the oracle's fence against a deposed leader of the source. Merges are never urgent. Waiting for all replicas removes both mechanisms.
- **A first entry in the target's log.** The first sketch had one. The generation already orders a merge against everything that conflicts with it.
- **Moving prepares.** A transaction could then have two prepares in one region. Regions with a lock in doubt just merge later.

## Cost

The source's keys are unavailable for two commits and a sync of its slowest replica. If a store fails in that window, they wait for the abort, 500 ms. If the target loses its majority
then, so has the source, which has the same stores. Each absorbed id takes 8 bytes for good.
