# A retry ran again after the restore of a version 1 backup

**Found by.** An independent test of the operator's tools.

**How it showed.** A client whose clock was 5 minutes ahead retried after the restore, and its counter became 2.

**Cause.** Such a backup has no request records, and its ids may be dated up to 24 hours after it. The restore refused only the ids from before the
restore.

**Fix.** For ids within those 24 hours, regions also refuse any that is over 20 s ahead of its snapshot. A backup of the restored cluster carries that
bound on. This is partial: a retry that arrives once its id's time has come still runs again.

**No complete fix exists.** Take a backup at time T, a restore an hour later, and an id dated T + 2 h, which arrives at T + 2 h. In one history a client whose
clock was two hours ahead committed it before T, and now retries. In the other, a correct clock has just made it. If the mutation's writes were overwritten before T, the two
backups are equal, since a97cea8 stored no records in them. The requests are equal too. So a rule that refuses the first refuses every new request with a correct clock until T + 24 h.

**Failed attempt.** That rule was tried, as a floor at T + 24 h. The late retry was refused, but so was a new request, and `TestReleaseBackupRestores/a97cea8`
failed. A restored cluster would take no mutation, job or deploy for up to a day. An operator who prefers that can wait until the backup is a day old.

**Cost.** For up to a day, such a cluster refuses clients whose clocks are over 20 s ahead.

**Test.** `TestRequestThatABackupWithoutRecordsMayContainIsRefused`; `TestReleaseRetryDoesNotRunAgainAfterARestore` retries every request.
`TestKnownIssueLateRetryRunsAgainAfterABackupWithoutRecords` shows the rest.

**Since refused.** Such a restore [fails](../unverifiable-input.md) without `--allow-repeated-requests`: `TestBackupWithoutRecordsIsRefusedUntilItsRequestsHaveExpired`.
