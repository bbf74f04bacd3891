# A longer lifetime applied although it was refused, and missed rows although it was accepted

**Found by.** Independent tests of indexes and of the known issues, and a review of the design.

**How it showed.**

- After a refused deploy, queries returned expired rows until a rewrite had ended, which waited for any later index build.
- A deploy from 1 hour to 30 days kept 150 to 200 of 1,000 sampled rows that had 2.5 s left, among 1,000,000. It also skipped rows within 2 s of their expiry.
- Each accepted extension wrote every row twice.

**Cause.** The backfill stored the longer expiry before the deploy was decided, and reads trust the stored expiry. It saw only rows that were still live.

**Fix.** Only an active schema determines an expiry. A longer lifetime is now applied as a shorter one was: by a rewrite after the activation. That rewrite reads stored values, expired ones included,
and extends each row whose expiry is above the activation. A snapshot protection keeps storage from removing those rows. Its transactions do not depend on time, so they need no margin, and they
skip rows that already have the right expiry. A backfill waits for a rewrite, since it would miss the rows that are yet to return.

**Rejected, by argument.**

| Option | Why not |
|---|---|
| Reads also apply the active lifetime | An index entry lacks the row's field, so each value would need two expiries and the release of each |
| Extend after the check of the rows, but before the activation | A canceled deploy would still leave extended rows |
| Reads see through the old expiry until the rewrite ends | Storage, the cache, the patcher and exports would all need the schema to hide a value. [It was added later](row-absent-during-extension.md) |

**Cost.** A row whose old expiry preceded its batch was absent in between.
Old versions stay until the rewrite ends. A longer lifetime needs the cluster version, and one that an earlier release has begun is abandoned. A deploy cannot both remove a lifetime and add an
aggregate index to that table. The deploy above took 4.5 s on 3 cores, in one run, and kept all samples.

**Tests.** `TestRefusedLongerLifetimeNeverTakesEffect`, which replaces one that waited for the rewrite, `TestLongerLifetimeKeepsRowsThatExpireDuringItsRewrite`,
`TestBackfillSeesTheRowsThatAnEarlierRewriteExtends`, `TestStorageKeepsExpiredRowsUntilTheirRewriteEnds`, `TestLongerLifetimeOfAnEarlierReleaseIsAbandoned`.
