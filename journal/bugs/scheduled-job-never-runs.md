# A job that committed during an attempt on its lock never ran

**Found by** an independent test of the fixes to scheduled jobs, which dropped the packets from a leader to a server for 0.7 to 2 s.

**Symptom.** The job stayed `pending` without a failure or a log line, while later jobs ran.

**Cause.** The scan claims a locked key before its transaction has a timestamp, so the attempt can read below the commit. When its reply was late, the scan that the commit caused skipped the claimed key and moved on. The attempt then found no job, and no scan returned. The fix for locks in doubt introduced it.

**Fix.** A claim records that a scan skipped it, and an attempt that finds no job then moves the scan back. Moving it back after every such attempt could spin on a lock whose timestamp is above the snapshot.

**Cost.** One more scan in that race.

**Test.** `TestJobThatCommitsDuringAnAttemptOnItsLockRuns`.
