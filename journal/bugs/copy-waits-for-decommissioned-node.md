# A copy waited for a decommissioned node

**Found by** an independent test of the fix in old-disk.md. With five replicas, a copied store stayed out of service after the dead node was decommissioned.

**Cause.** The whole store waited for every store that one of its replicas listed, and accepted no Raft message that could have removed it.

**Fix.** The store waits only for those in service. Each replica then needs the verification of all other voters, or of a quorum without it.

**Cost.** A replica without such a quorum in its stored membership still waits, and the node logs the missing stores. That is so with three replicas.

**Test.** `TestCopyCatchesUpWithoutADecommissionedVoter`.
