# After a storage outage, clients of an isolated server wait over 3 s beside a working one

**Found by** an independent check of partitions. Release 9c81c87 has it too.

**Symptom.** No server reaches a storage majority for 5 s. Then one does, while another stays in the minority. A client of the second
got a commit of the first after 3.2 to 3.6 s, where 2 s is promised. Its results were marked stale.

**Cause.** A server reports the median of its last five one-second peaks, and each sample in a minority is 10 s. The recovered server
thus reported 10 s for 3 s more, and no probe found it better.

**Tried first.** Clearing all but the newest samples on recovery gave pushes within 1.3 s in 4 of 4 rounds. It was not kept, since it also
erases the record of recurring stalls, which keeps clients from moving to a slow server.

**Tried second (31461f0, reverted).** `shedder.addSample` recorded one sample for a whole period in a minority. The server reported 10 s until 250 ms after that period,
and its earlier samples still counted.

| Real processes, 3 storage nodes | Before | After |
|---|---|---|
| Push after a partition, 4 rounds | 3.1 to 3.4 s | At most 1.23 s |
| Push after a paused storage node, 4 rounds | Over 2 s in each (the check's run) | At most 0.53 s |
| Moves of 30 clients on 3 servers during 20 outages of all storage | 19, in 2 outages | 28, in 3 outages |
| Moves in the 5 s after those outages | 2 | 1 |

Moves during an outage are the known issue `ServerThatFirstDetectsAStorageOutageMovesClients`.

**Why it was reverted.** In an independent test, one of three busy servers recovered 1.5 s before the others, and all clients moved to it.
Pushes then took 5.0 to 7.2 s instead of at most 1.63 s. The wait also remained if the storage nodes had lost only their links to each other.

**Test.** `TestKnownIssueRecoveredServerStillReportsItsOutage`.

**Since replaced.** [Server leases](../server-leases.md) replaced the probes, the median and that test. See `TestOutageOfAllStorageCostsOneDialPerSampleAndLeavesNoTrace`.
