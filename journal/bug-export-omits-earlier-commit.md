# An export beside a lost region can lack a commit and have later ones

**Status:** open.

**Found by** an independent test of [the export that reads past locks in doubt](bug-export-blocked-by-lost-region.md).

**How it shows.** A transaction commits in regions A and B, and A misses the outcome. A second one reads its write in B, and writes to A. B then loses its majority.
An export of A has the second and lacks the first, so it is not the state at one timestamp. It lists the rows of the first as in doubt, but not those of the second.

**Cause.** The available replicas hold only the prepare of the first transaction, as they would if B had refused it. No export at a current timestamp is right in both cases.

**Alternatives.** Waiting for the outcome was the earlier behavior, and exported no table with such a lock. Reading below the oldest lock was not built: it omits every later commit, and
needs versions that are collected during a long outage.

**Test.** `TestKnownIssueExportBesideALostRegionOmitsAnEarlierCommit`, in which a test store holds the lock.
