# A lost region prolonged the stale marks of a Go client's other subscriptions

- **Found by** an independent test of the [fix for overlapping batches](go-recovery-batches-overlap.md), of which it was a regression.
- **Symptom.** Half of 1,002 subscriptions read a region that lost its majority while the link paused. The others were current again after 33 s.
- **Cause.** A batch of the recovery waited 1.9 s for the label of its last subscription, which the server could not give.
- **Fix.** A subscription that the server calls stale leaves the batches, since the server ends that state itself. The same case took 8.2 s, in one run.
- **Cost.** None.
- **Other causes of `stale`.** Against `readset dev`, 24 subscriptions went through five changes of identity, five deploys and five backlogs, each with a pause of the link for 1.4 s.
  All were current again within 6.4 s, and no old result counted as current for over 1.6 s.
- **Test.** `TestRecoveryDoesNotWaitForResultsThatAreStaleOnTheServer`.
