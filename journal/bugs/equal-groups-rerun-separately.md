# Equal groups ran their members separately

- **Found by** an independent test of the subscription server.
- **Symptom.** With 3,000 equal groups of four queries under about 100 commits a second, pushes took 19 s, with 28,964 runs and 74,911 storage reads.
- **Cause.** A member that had changed since its group's barrier was run at the barrier for that group alone. The backlog made barriers older than the
  cache's history, so the runs also read storage.
- **Fix.** Groups share one run for each query and barrier (`scheduler/barrier.go`). Its result goes only to members that agree on the claims that it read.
  The same test took 0.33 s, with 1,736 runs and 4 reads. With 16,000 groups on four cores, the longest delay fell from 25 s to 1.4 s.
- **Cost.** The result of such a run is kept for 500 ms if its query is shared, and is not charged to a client.
- **Tests.** `TestEqualGroupsShareTheirRunsAtABarrierByClaims` in `internal/server/scheduler`.
