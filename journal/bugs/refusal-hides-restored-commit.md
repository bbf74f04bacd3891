# After a restore, the retry of a committed mutation got `not_found`

**Found by** an independent test of the fixes to the subscription server.

**Cause.** A server that ran before the restore [stored its refusal](final-error-then-commit.md) of the retry, and the restore kept that record.

**Fix.** A restored record replaces an existing one, and a record below the restore's floor counts as expired.

**Rejected.** Storing no refusal before the first deploy, which lets an earlier attempt commit after it.

**Cost.** A retry below the floor gets `request_expired` even while its record awaits collection.

**Test.** `TestRestoreReplacesTheRecordOfAnEarlyRefusal`.
