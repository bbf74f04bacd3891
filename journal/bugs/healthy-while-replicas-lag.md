# A replica that awaited its snapshot counted as a voter

**Found by.** An independent test of the operator's tools.

**How it showed.** After a healthy status and a finished drain, stopping the node halted commits for 8.4 s.

**Cause.** Reports said nothing about followers, so any voter on a live store counted.

**Fix.** A leader measures how long each follower takes to reach an index of its log, and reports those that need over a second, or have not answered
since they or the term started. `status`, `node drain` and the metric of under-replicated regions use that. The same steps then gave an outage of 0.0
s.

**Cost.** A region is reported as lagging for a moment after each election.

**Second cause.** A leader of 9c81c87 reports no lag. An independent test of the upgrade had an outage of 8 s after a healthy status, when the upgraded node had missed 300 MB.

**Second fix.** A store notes when such a leader sends one of its voters a snapshot or an append that ends below the commit index, or has just become reachable. If a region has such a leader,
`status` and `node drain` ask each store directly, since an old leader of the system region copies only the fields that it knows. The outage of the same steps fell from 8.1 s to 0.0 s.
Treating every old leader's report as unhealthy was rejected: it would stop each rolling upgrade at its first node.

**Cost.** One optional wire field. During the upgrade, a node counts as lagging in all its regions with old leaders, until 6 s after its last snapshot. A node that still runs 9c81c87 reports nothing,
and a snapshot goes unnoticed while its leader has eight transfers to other nodes; placement starts two large ones at most.

**Tests.** `TestClusterIsNotHealthyWhileAReplicaLags`, `TestClusterIsNotHealthyWhileAReplicaLagsBehindAnOldLeader`.
