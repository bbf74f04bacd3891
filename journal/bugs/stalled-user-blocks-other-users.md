# One user of a lost region blocked a per-user query for all users

- **Found by** an independent test of the gateway.
- **Symptom.** A user whose row was in a healthy region got `unavailable` after 10 s, and her subscription got no result.
- **Cause.** Callers share a query by a guess of the claims that it reads, and the run corrects the guess. A run that was parked, or failed with a retryable
  error, dropped the claims that it had read.
- **Fix.** Every unfinished run regroups the members by its claims. The first run of a moved member is queued in its own caller's flow.
- **Failed attempt.** The first version also delivered storage errors to the regrouped members, as a nil failure. The simulation found it, and
  `TestRetryableErrorOfOneUserIsNotReportedAndBlocksNoOther` covers it.
- **Cost.** None measured.
- **Tests.** `TestUserOfALostRegionBlocksNoOtherUserOfTheQuery` and `TestTimeoutOfOneIdentityDoesNotFailAnother` in `internal/server/scheduler`.
