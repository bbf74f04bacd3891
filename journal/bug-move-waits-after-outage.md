# After a storage outage, clients of an isolated server waited over 3 s beside a working one

**Found by** an independent tester of partitions. Release 9c81c87 has it too.

**Symptom.** No server reaches a storage majority for 5 s. Then one does, while another stays in the minority. A client of the second
got a commit of the first after 3.2 to 3.6 s, where 2 s is promised. Its results were marked stale.

**Cause.** A server reports the median of its last five one-second peaks, and each sample in a minority is 10 s. The recovered server
thus reported 10 s for 3 s more, and no probe found it better.

**Tried first.** Clearing all but the newest samples on recovery gave pushes within 1.3 s in 4 of 4 rounds. It was not kept, since it also
erases the record of recurring stalls, which keeps clients from moving to a slow server.

**Fix.** `shedder.addSample` records one sample for a whole period in a minority. The server reports 10 s until 250 ms after that period,
and its earlier samples still count.

| Real processes, 3 storage nodes | Before | After |
|---|---|---|
| Push after a partition, 4 rounds | 3.1 to 3.4 s | At most 1.23 s |
| Push after a paused storage node, 4 rounds | Over 2 s in each (the tester's run) | At most 0.53 s |
| Moves of 30 clients on 3 servers during 20 outages of all storage | 19, in 2 outages | 28, in 3 outages |
| Moves in the 5 s after those outages | 2 | 1 |

Moves during an outage are the known issue `ServerThatFirstDetectsAStorageOutageMovesClients`.

**Cost.** A server that recovers over 250 ms later than another may now move its clients; that margin was 3 s.

**Test.** `TestReportedDelayCountsAStorageOutageAsOneStall`. It also checks that a server with recurring stalls or outages still reports
them, which was not run on real processes.
