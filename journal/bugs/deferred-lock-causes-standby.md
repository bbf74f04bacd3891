# An aborted lock in the job queue put the only server on standby

**Found by** a review of the fixes to jobs.

**Symptom.** A transaction in doubt locked the key of a new job, and aborted. The next job waited over a second.

**Cause.** A deferred attempt forgot that its key was only locked. The missing job then counted as lost to another server.

**Fix.** The deferred job keeps `wasLocked`.

**Cost.** None.

**Test.** `TestAbortedLockOfADeferredJobCausesNoStandby`.
