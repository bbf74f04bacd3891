# `node drain` succeeded while another node was dead

**Found by.** An independent test of the operator's tools.

**How it showed.** With one of three nodes dead, draining the leader of the system region printed "drained", and stopping it ended all service.

**Cause.** The drain moved the system region's leadership. The new leader counts silence from the start of its term, so the dead node looked live for
1.5 s.

**Fix.** A store without a report is never live.

**Cost.** None. A new system leader still restarts the repair delay of a dead node.

**Test.** `TestNewSystemLeaderDoesNotTakeADeadNodeForLive`.

**Failed attempt.** The first fix counted critical regions only for live nodes. When `--timeout` cut the wait for reports short, the draining node looked
dead, and so drained: 2 of 4 repeated runs of the two drain cases showed it. Every voter counts, and such a status is discarded.
`TestNodeWithoutAFreshReportIsNotDrainedUnlessTheOthersHaveAMajority` shows it.
