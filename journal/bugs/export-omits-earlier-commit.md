# An export beside a lost region can lack a commit and have later ones

**Status:** open.

**Found by** an independent test of [the export that reads past locks in doubt](export-blocked-by-lost-region.md).

**How it shows.** A transaction commits in regions A and B, and A misses the outcome. A second one reads its write in B, and writes to A. B then loses its majority.
An export of A has the second and lacks the first, so it is not the state at one timestamp. It lists the rows of the first as in doubt, but not those of the second.

**Cause.** The available replicas hold only the prepare of the first transaction, as they would if B had refused it. No export at a current timestamp is right in both cases.

**No complete fix exists.** Take two histories with the same available replicas: B commits the first transaction in one, and refuses it in the other. The second transaction writes the same values in both.
The states of A differ at every timestamp from the first transaction on. So an export that is exact in both is older than the lock, and lacks every later acknowledged commit.

**Failed attempt.** A prototype read below the oldest lock. It scanned the tables for locks, lowered its timestamp to the oldest snapshot of their owners, and repeated that until it found none.
On five storage processes, a region lost its majority under 16 writers. Then 200 rows were committed to a table in an available region, and both versions exported from the same cluster. Each cell is 3 of 3 runs:

| Age of the lock | Prototype | Current export |
|---|---|---|
| Below `--version-retention` | No row in doubt, but 0 of the 200 rows | All 200, and 32 other rows listed as in doubt |
| Above it (set to 5 s; the default is 5 min) | Fails: `snapshot is below the garbage collection bound` | All 200, and 30 to 32 listed |

This export is the only way to save the commits since the last backup, so losing acknowledged rows is worse than the bug. The prototype was dropped.
Waiting for the outcome was the earlier behavior, and exported no table with such a lock.

**Test.** `TestKnownIssueExportBesideALostRegionOmitsAnEarlierCommit`, in which a test store holds the lock.

**Since refused.** Such an export [fails](../unverifiable-input.md): `TestExportBesideALostRegionFailsInsteadOfOmittingACommit`.
