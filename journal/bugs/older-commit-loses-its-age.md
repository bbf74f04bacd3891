# A commit that arrived after a newer one was late without a stale notice

- **Found by** an independent check of clients' histories, under a broken link.
- **Symptom.** The value of one commit reached the server about a second late, after a later commit of another region. With a re-run of a second, the push came after 2.2 to 2.6 s and without `stale`, in 9 of 10 trials.
- **Cause.** The commit of a cached key is reported with its value, and so not in timestamp order. A query ignored a commit below its newest, and took the first to arrive for the oldest.
- **Fix.** An older commit marks the query too, and the query keeps the lowest timestamp. So do the pass of a herd and a reset. In the same case the notice came after 1.5 to 1.7 s, in 5 of 5 trials.
- **Cost.** Such a commit visits its readers once more. It adds no run.
- **Test.** `TestOlderCommitThatArrivesSecondKeepsItsAge` in `internal/server/scheduler`.
