# A commit during a run was late without a stale notice

- **Found by** an independent test of the subscription server.
- **Symptom.** With runs of 1.3 s and a commit every 100 ms, 40 of 114 commits had neither a push nor `stale` after 2 s.
- **Cause.** A query kept only the oldest commit that awaited a push. The age of a commit that arrived during the run was counted from the end of that run.
- **Fix.** The query also keeps the first commit since its run began. Where that is unknown, it counts from the label. A result whose label is already
  overdue is followed by a check at once.
- **Cost.** Slow queries get more notices. `readset_commit_to_push_seconds` now includes the commits that arrive during a run.
- **Tests.** `TestCommitDuringARunIsPushedOrReportedAsStaleWithinTheDeadline` in `internal/server/scheduler`.
