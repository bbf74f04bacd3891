# A wide commit stayed locked on a node of the previous release

**Found by** an independent test of the fixes to transactions.

**Symptom.** New servers wrote 24 regions while one storage node ran 9c81c87. After that node had taken over a region, the commit's rows stayed locked.

**Cause.** A [partial list of participants](wide-transaction-recovery.md) is sent if the leader accepts it, and is replicated to followers that cannot recover it.

**Resolution.** An upgrade step: all storage nodes are upgraded before any server. Only a new server sends such a list, and its reservations need new nodes too.

**Rejected.** Announcing the capability only once every member has it. A route is published once for each term, usually before all members have been heard, so the capability would stay off.

**Test.** None. The repository has no binary of the previous release.
