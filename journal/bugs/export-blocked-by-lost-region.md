# One lock in doubt stopped the rescue of a healthy table

**Found by** an independent test of the operator's tools.

**Symptom.** A region lost its majority under load. The export of a table in another region, which the runbook advises, failed after a few rows.

**Cause.** A transaction of both regions stays prepared, and every read waits for its locks.

**Fix.** After its timeout the export reads past such locks, and lists their rows. That omits whole transactions. An independent test showed that an included commit can have read an omitted one in a region that was then lost; no available replica knows that outcome, so the export can only list the rows. If one is decided meanwhile, part of it may have been read, so the export checks at its end that every lock is still there.

**Rejected.** Reading below the oldest lock is exact, but loses every later commit to the healthy table, and needs versions that are collected. Skipping the rows loses their earlier commits.

**Cost.** Such an export takes 32 s longer. Reads have a new optional field; a node without it makes the export fail as before.

**Tests.** `TestReadThatIgnoresLocksNamesThem`, `TestExportLeavesOutOnlyTransactionsThatStayInDoubt`.
