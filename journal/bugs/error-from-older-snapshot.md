# A query got the failure of a run from before an acknowledged commit

- **Found by** independent tests of the gateway and of the scheduler.
- **Symptom.** Data made a query time out. A commit or a deploy repaired it while one run was in progress. A query sent after the acknowledgment
  joined that run and got its final `function_timeout`.
- **Cause.** A result was compared with the subscriber's lowest permitted label, and a failure was not. For the same reason a failure could follow
  a newer result, when a change of claims moved a subscriber into a query whose older run was about to fail.
- **Fix.** A failure passes the same check as a result. A run that fails below the stamp of a new member or a deploy is repeated without backoff.
- **Cost.** A caller who joins a failing run waits for that run and the next, up to twice the time limit.
- **Tests.** `TestNewSubscriberSkipsTheFailureOfAnOlderRun` and `TestFailureDoesNotFollowANewerResult` in `internal/server/scheduler`.
