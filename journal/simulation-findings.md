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
| A region is down for good | `overlapping-faults` 2421, 2730, 3030; 3 of 2,500 runs | A replica was elected with its own removal in the log. Raft dropped its proposals, and followers saw a live store and never campaigned. | A removed leader hands over, and is not destroyed before. `faults-during-changes` finds it at seed 4. |
| A valid mutation fails with `invalid_request` | `split-with-lagging-leader` 27 | Its home was a new region. The server saw a leader for every key, one of them from before the split, and concluded that the home does not exist. | Conclude that only from routes resolved at a later stamp. |
| A paused node sheds its leaderships for 10 s | Seen in the log of `frozen-follower` 457 | The pause counted as the duration of a sync. | Count the node's own ticks. |
