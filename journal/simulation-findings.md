# Bugs found by the simulation

Seeds refer to the commit before each fix. All are failures of liveness or wrong errors. No run has yet shown
a wrong result or a lost write in unmodified code; simulation.md has the evidence that one would be seen.

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| A region never enters the feed | `no-faults`, 10 of 24 seeds | A round ignored unannounced regions. On a node with no other region it ended before its probes were answered, every time. | Rounds wait for every region that kept up with the last frame, and a quorum hold rises. |
| A server spins | About 30 of 270 runs timed out | A run chose a stamp above the pinned one and met an unresolved span. It then waited for the pinned stamp, which was resolved, and ran again. Virtual time made the spin endless; real time would have hidden it as CPU load. | Pin the stamp that was missed. |
| A restarted node counts as dead for good | `power-loss` 139; 11 more of 270 runs had the same symptom | It had led the system region. Its oracle client found the successor by hints, so it never asked for new cluster info, and sent its reports to itself. | Refresh the info when the two disagree. |
| Moving a region fails with "there is no region" | `decommission` 124 | A new system leader knows no regions until stores report. | Wait for the reports. |
| A region is down while one disk is stalled | `stalled-disk` 283 | Leadership moved to the stalled node, which won with the others' votes. It could not apply its first entry, so it was not in the list of leaders to shed. | Shed by Raft role. |
| An expired request is retried without end | `expired-requests`, every seed | With one participant the refusal is not final, so it became a retryable unknown outcome. | Return `request_expired`, which already leaves the outcome open. |
| Writers starve for 3.5 s after an outage has ended | `recovery-after-collection` 44 | A reservation was sized by an attempt that had waited out the outage, and its transaction ended without using it. | Size it by the shortest attempt, and release a long one. |
| A region is down for good | `overlapping-faults` 2421, 2730, 3030; 3 of 2,500 runs | A replica was elected with its own removal in the log. Raft dropped its proposals, and followers saw a live store and never campaigned. | A removed leader hands over, and is not destroyed before. `faults-during-changes` was written for it. It also explains 14 of the 16 failures in the first 10,000 seeds: each reached the new code, and passed. |
| A valid mutation fails with `invalid_request` | `split-with-lagging-leader` 27 | Its home was a new region. The server saw a leader for every key, one of them from before the split, and concluded that the home does not exist. | Conclude that only from routes resolved at a later stamp. |
| A paused node sheds its leaderships for 10 s | Seen in the log of `frozen-follower` 457 | The pause counted as the duration of a sync. | Count the node's own ticks. |
| A store keeps a removed replica, which blocks snapshots | `faults-during-changes` 5555 | A regression from the fix for removed leaders, which exempted all leaders from the audit. This one was cut off while its region moved away, so no replica was left to depose it. | Audit a leader that no quorum has followed for 3 s. Scenario `abandoned-leader` failed 10 of 10 seeds before. |
| A mutation takes 3.1 s | `slow-disk` 5100 | Syncs of about 150 ms stay below the limit for one sync, and contended commits queue behind them. | Shed leaderships after a second of syncs of 75 ms or more. The worst of 134 runs is then 1.2 s. |
| A follower's disk lacks a committed write | `overlapping-faults` 6836 | It had the entry in its log, but lost both messages with the commit index, and the region went idle. Nothing was at risk but a split that it might never apply. | Responses report the commit index, and the leader checks it once a second. Checking on every tick would add heartbeats to every sporadic commit. Scenario `lost-commit-index` failed 7 of 8 seeds before. |
| A region is down for 6 s | `faults-during-changes` 9340 | Its leader had applied its own removal, and would not hand over to a voter whose disk was still marked slow after a stall had ended. | A removed leader accepts such a successor. |

## Open

- Followers start no election while their leader's store is alive. Two bugs above came from a leader replica that
  had stopped leading on a live store. The known causes are fixed, but followers still have no check of their own.

## An overload that was none

`overload` once failed to make the server refuse anything (seed 5583 at `fd394cb`). A replay that printed the scheduler's load
showed why. The seed drew four workers, each of which may overrun, and its 1,000 subscribers shared about 90 queries. The oldest
new subscription waited 935 ms at most, against a refusal threshold of 1 s, and re-runs 398 ms. So the server was right not to refuse.
One of 200 seeds at `ef8aa18` failed with the same message. The scenario now draws one or two workers; its checks are unchanged.

## The mutation bound of `frozen-follower`

The scenario requires pushes within 200 ms, and was later given a bound of 300 ms for mutations. A second reading found that it only
adds a check, and that it is below the 400 ms after which a leader gives up on a silent follower. Attempts are not cut short, since the
scenario has no short timeouts. With the breakage `wait-for-every-follower`, 91 of 100 seeds fail, 74 of them only on that bound. Without
it, the slowest mutation of 200 seeds took 237 ms.

## A scenario that blocked its own setup

Seed 5273 of `held-lock` never finished, one of 10,000 at `b6ec3a1`. The scenario drops every resolve and recovery query, and then commits one
mutation. The client raced two attempts of it, as it does one time in twenty, and each locked one region. Their aborts were dropped too, so no
system could have gone on. The scenario now sends one attempt, which must succeed. Its checks are unchanged.

## Scenarios that failed without a bug

| Seed | Failure | Cause | Change |
|---|---|---|---|
| `hot-row` 6384 at `4b2c371` | No mutations committed as a group | A group needs three requests for one counter on one server at once. Its 16 mutators pause for 100 ms on average, so that was left to chance | The scenario also sends bursts of four |
| `storage-overload` 357 and 841 at `b6ca7ef` | No mutation was refused | It measures the bytes of a commit without batches, so the real capacity is 1,150 a second and not 800. At 1,600 the backlog reaches 2 s in the eighth second | The load lasts up to 2 s longer, until a refusal |
| `interrupted-snapshots` 10124 at `4b2c371` | Not fully replicated within 30 s | One leader had to send five snapshots of 284 KB in all, none of them twice, and did so without a pause at the scenario's limit of 8 KiB/s. That takes 35 s | The wait outlasts 30 s only while one node has sent at 90% of the limit since its start, and no more than one copy of each region for each follower. With that, the seed passes at its commit |
| `interrupted-snapshots`, 4 of 1,200 seeds in a later run | A split did not end within 30 s (2), or a disk still differed (2) | The same limit. In each trace one leader sent at about 8 KiB/s for the whole wait, 215 to 250 KB in all. A region does not split during a snapshot | The wait for the disks follows the rule of the previous row |
| `interrupted-snapshots` 43, 641, 795, 904 and 1110 at `58ecc2da` | A split did not end within 30 s | The same limit. In 641, 795 and 904 one resumed snapshot took 26 to 30 s after the last fault, and no chunk was sent twice. In 1110 a second leader resumed the last one, so the rule for one sender failed too | A split goes on after 30 s only while the limit explains nine tenths of the time since the last fault. That time is now the union over all senders, and the bound of one copy for each follower holds for their sum. Seeds 1 to 1,800 pass. Nodes that send at three quarters of the limit fail both waits, in 4 of the first 62 seeds |

## Three slow disks in turn

In seed 7986 of `minority-faults` at `b6ca7ef`, the reads of each of three nodes stalled in turn, within 5 s, and a first result took 3.4 s. A store sheds its leaderships for 10 s after its disk was slow,
and no leader hands over to such a store, so the third had no successor. Accepting any successor would make leaderships circle while all disks are slow. Heartbeats now
[tell a disk that is slow from one that was](bugs/slow-disk-has-no-successor.md).
