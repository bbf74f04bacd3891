# A query that read only the time was never marked stale

**Found by.** An independent check of clients' records under faults.

**How it showed.** While its server got no timestamp, a plain event stream kept `isPast = false` as current, 12 s after the instant.

**Cause.** The scheduler learned of a silent oracle only through an unresolved span of the read set, and an empty read set has none.

**Fix.** Without an answer of the oracle, every query is late.

**Test.** `TestQueryThatReadsOnlyTheTimeIsStaleWithoutAnOracle`.
