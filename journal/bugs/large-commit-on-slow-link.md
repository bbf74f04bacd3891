# A large mutation on a slow link never commits (open)

- **Found by** an independent test of the [relay around a slow link](slow-link-gets-no-relay.md). 7038974d has it too.
- **Symptom.** At 8 Mbit/s from a server to a leader, a mutation of 2 MB got `outcome_unknown` for as long as it was retried. The server's small mutations took 4 s meanwhile.
- **Cause.** A leader gives a prepare 1 s and 250 ns a byte from its first part on, which assumes 4 MB/s. Each attempt is aborted before its last part arrives. No relay is sought while a large envelope is under way.
- **Failed attempt.** Seeking a relay then too made that mutation commit in 1.4 s on processes, if only one link was slow. But on links of 4 MB/s the change of path aborted large commits that would have succeeded,
  and `TestValueThatTakesItsLinkASecondCausesNoElection` failed. The mesh cannot tell the two apart.
- **Not tried.** Each arriving part could extend the leader's timeout, and the coordinator's time of doubt with it. That changes how long locks are held, and so needs the models and the simulation.
- **Test.** `TestKnownIssueLargeCommitOnSlowLinksAlwaysTimesOut`.
