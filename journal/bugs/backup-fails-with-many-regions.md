# A cluster with many regions could not be backed up

**Found by.** An independent test of the operator's tools.

**How it showed.** With 1,500 regions and a round trip of 10 ms, `backup` failed after 125 s.

**Cause.** One deadline of 10 s covered a visit of all regions in turn. A restore had the same mistake.

**Fix.** As for [long backups](long-backup-fails-under-load.md). Those 1,500 regions took 10 s. With 8,002 regions, three nodes and a server on
four cores, and a round trip of 10 ms, a backup took 76 s while 15,822 transfers committed. Its restore took 6 s, and the balances summed to 0 (one
run each).

**Cost.** None measured.

**Test.** `TestVisitOfRequestRecordsTimesOutOnlyWithoutProgress`.
