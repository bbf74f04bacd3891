# A retry ran again after the restore of a version 1 backup

**Found by.** An independent test of the operator's tools.

**How it showed.** A client whose clock was 5 minutes ahead retried after the restore, and its counter became 2.

**Cause.** Such a backup has no request records, and its ids may be dated up to 24 hours after it. The restore refused only the ids from before the
restore.

**Fix.** For ids within those 24 hours, regions also refuse any that is over 20 s ahead of its snapshot. A backup of the restored cluster carries that
bound on. This is partial: a retry that arrives once its id's time has come still runs again.

**Other options.** The late retry and a new request from a correct clock have the same bytes, and the backup holds nothing that tells them apart. So
the only complete rule refuses both: no mutation, job or deploy until the backup is 24 hours old. That would make the restore useless when it is
needed, and was rejected.

**Cost.** For up to a day, such a cluster refuses clients whose clocks are over 20 s ahead.

**Test.** `TestRequestThatABackupWithoutRecordsMayContainIsRefused`; `TestReleaseRetryDoesNotRunAgainAfterARestore` retries every request.
`TestKnownIssueLateRetryRunsAgainAfterABackupWithoutRecords` shows the rest.
