# A repair started again after its recipient restarted

**Found by** an independent test of merges and snapshots on processes.

**Symptom.** The repair of a region of 320 MiB sent 585 MiB, because its recipient stopped for 3 s.

**Cause.** Placement kept the learner of an interrupted copy only if the copy took longer than `--repair-delay`, which is 1,440 MiB by default. The manual promised that from 64 MiB on.

**Fix.** Every region that gets a resumable snapshot keeps its learner, until that store has been silent or shedding for `--repair-delay`. The wait for a shedding store had no bound before.

**Cost.** If the recipient of a region of 64 to 1,440 MiB fails for good, another is chosen after `--repair-delay`, and no longer after 2 s.

**Tests.** `TestCopyThatIsShorterThanTheRepairDelayResumes`, `TestInterruptedCopyWaitsForItsLearnerForTheRepairDelay`.
