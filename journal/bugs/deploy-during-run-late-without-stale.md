# A deploy during a run was late without a stale notice

- **Found by** an independent check of clients' histories.
- **Symptom.** With runs of 1.3 to 1.8 s and a deploy during one, the old code's result counted as current for 2.6 to 3.5 s after the deploy, in 10 of 10 trials.
- **Cause.** The age of a deploy was counted from the query's last label, even from one below the deploy. [The fix for commits](commit-during-run-late-without-stale.md) had left deploys out.
- **Fix.** The scheduler keeps a lower bound of the timestamp of each of the last 32 deploys: the last stamp that it saw without it. A query whose label lacks a deploy is late by that timestamp, as by a commit's.
  In the same case the notice came after 1.5 to 1.7 s, in 5 of 5 trials.
- **Rejected.** Recording a deploy as a commit of each query. `readset_commit_to_push_seconds` would count the relabeling of every unchanged query.
- **Cost.** A query that waits for a deploy can be marked stale up to 300 ms earlier than before.
- **Tests.** `TestDeployDuringARunIsPushedOrReportedAsStaleWithinTheDeadline` and `TestDeployOfAQueryWithAnOldLabelIsNotLateAtOnce` in `internal/server/scheduler`.
