# An outdated result ended `stale` until the next check

- **Found by** an independent check of clients' histories, as a lead: 185 ms in overload, and 860 ms for a group on a server that was paused repeatedly. Those runs were not repeated.
- **Cause.** Every result ends `stale`. For a small audience, the next notice waited for the registration of the read set, or for the monitor's next check while the oracle did not answer. A group waited for its own, 100 ms later.
- **Fix.** A query that delivers a result sends the notice right behind it if its next change is already late, for any number of subscribers. So does a group.
- **Also fixed,** from reading: a subscriber that moved to another query, because a run had read a claim, lost the age of a commit whose value had come late.
- **Cost.** A re-run with a further change pending takes its query's mutex once more. Just after an outage of the oracle, such a query can get one needless notice.
- **Tests.** `TestOutdatedResultDoesNotEndStalenessWithoutAnOracle`, `TestOutdatedBarrierDoesNotEndTheStalenessOfAGroup` and `TestMemberThatChangesQueriesKeepsTheAgeOfItsCommit` in `internal/server/scheduler`.
