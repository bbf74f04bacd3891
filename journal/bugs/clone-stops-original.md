# Copies of a running cluster's directories stopped the original for good

**Found by** an independent test of the storage tier. It started `cp -a` copies of three running nodes at other addresses. They were discarded as outdated, but the originals committed nothing until they were restarted. 9c81c87 does the same.

**Cause.** A store writes to a peer where it last heard it. Each original heard the copies last, so none wrote to another again. Only a new description of the cluster, which needs a system leader, restored the registered addresses.

**Fix.** A peer returns to its registered address when it falls silent, and every 3 s while it stays so. One that has really moved is found again by its next batch.

**Rejected.** Ignoring a copy while its original is live: the copies would not learn that they are outdated, and would form a second cluster with the same store ids.

**Cost.** None. The originals still lose their leaders for a moment when the copies contact them.

**Test.** `TestOriginalsFindEachOtherAfterTheirCopiesHaveStopped`.
