# A process whose seeds were all silent logged no cause

**Found by** an independent test of the runbooks. It decommissioned the three nodes of `--join` in turn. A restarted server then never became ready, and its log had no warning.

**Cause.** A server named its seeds only in the error of a request, and it makes none before its change feed starts. An empty storage node warned only if a seed named some cluster.
The runbook did not say to update `--join`.

**Fix.** Each process without a cluster logs the answers of its seeds every 10 s. The runbook has the step.
An independent test of the fix saw it displace every other warning about a former peer, which shared its timer. That one now has its own.

**Cost.** New nodes also warn while they wait for `cluster init`.

**Tests.** `TestProcessWithoutAClusterLogsTheAnswersOfItsSeeds`, `TestErasedNodeNamesAFormerPeerInEachWarningInterval`.
