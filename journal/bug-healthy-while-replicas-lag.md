# A replica that awaited its snapshot counted as a voter

**Found by.** An independent test of the operator's tools.

**How it showed.** After a healthy status and a finished drain, stopping the node halted commits for 8.4 s.

**Cause.** Reports said nothing about followers, so any voter on a live store counted.

**Fix.** A leader measures how long each follower takes to reach an index of its log, and reports those that need over a second, or have not answered
since they or the term started. `status`, `node drain` and the metric of under-replicated regions use that. The same steps then gave an outage of 0.0
s.

**Cost.** A region is reported as lagging for a moment after each election.

**Open.** A leader of an older release reports no lag. An independent test of the upgrade had an outage of 8 s after a healthy status, when the upgraded node had missed 300 MB.
Treating such reports as unhealthy would stop every rolling upgrade at its first node. The upgraded node could report that it receives snapshots, but an old leader of the system region
copies only the fields that it knows into the status. `TestKnownIssueOldLeaderHidesALaggingReplica`.

**Test.** `TestClusterIsNotHealthyWhileAReplicaLags`.
