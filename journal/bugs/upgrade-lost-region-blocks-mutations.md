# After an upgrade, one lost region blocked all mutations of a new server

**Found by.** An independent test of upgrades.

**How it showed.** After an upgrade from a97cea8, a server that started while an unrelated region had no majority failed each mutation with `unavailable`.

**Cause.** Format version 1 stored request records in any region. Until a server had heard from all, its only bound on their times was 25 hours after the upgrade.

**Fix.** Leaders report their bounds to the directory. Once these cover every key, the system region stores their maximum.

**Cost.** One more field in each report of a region. A region that has had no leader since the upgrade still blocks mutations, since it may hold their records.

**Test.** `TestLegacyBoundIsLoweredOnceALeaderHasReportedForEveryKey`.
