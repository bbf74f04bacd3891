# Transactions in doubt got the writes of healthy regions refused

- **Found:** An independent test of the limit on a storage node's transactions, before its release.
- **Symptom:** A region lost its majority just before 30 mutations of 1 MB that spanned it and a healthy region. For the whole outage, the idle cluster refused 30 of 30 inserts of 100 KB into a third table as `overloaded`.
- **Cause:** A prepare keeps its charge until its outcome, which needs the lost region. Those prepares held the node's whole limit.
- **Fix:** A prepare whose recovery has stalled names the regions that it awaits. Its bytes count only against transactions that need one of those, so they cannot accumulate, and others are admitted. Rejected by argument: a pool of their own, or always admitting one transaction, since callers keep sending writes to the lost region, which would fill either.
- **Cost:** Each pool may hold four times its limit during an outage. Beyond that, as when several regions are lost one after another under large writes, healthy writes are refused again.
- **Test:** `TestStalledTransactionsCountOnlyAgainstThoseOfTheirRegions`, `TestStalledTransactionsOfManyRegionsAreBounded`.
