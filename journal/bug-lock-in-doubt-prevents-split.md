# A lock in doubt keeps a healthy region from splitting

**Found by** an independent test of the storage tier.

**Symptom.** With a limit of 4 MiB, a region grew to 38 MiB while another had no majority. It split when those nodes returned, and its slowest mutation took 0.14 s. 9c81c87 does the same.

**Cause.** A split fails while a prepare has a key in a part that leaves. Other participants know a prepare only by its region's id.

**Open.** No fix was built. If the prepare moved, its old region would answer a recovery with "not prepared", which aborts a transaction that may have committed. It would have to forward such questions,
or the part with the lock would have to keep the id, which still fails for locks on both sides of the split key. Both change the commit protocol, to avoid a region that is large for the length of an outage.

**Test.** `TestKnownIssueLockInDoubtPreventsASplit`.
