# A deposed leader reported restored rows as absent

**Found by** an independent test on processes, after a reading of the code.

**Symptom.** A region changed its leader during a restore, and the old leader did not hear of it. After the restore it answered that a restored row did not exist. A server cached that, and an insert replaced the row.

**Cause.** Only a grant raises the oracle's fence, and an ingestion has none. So a successor that only ingested left its predecessor confirmed.

**Fix.** A leader refuses an ingestion until it has a marked grant, and asks for one that belongs to no transaction. The oracle and the restore of 7038974d handle both the request and the refusal.

**Rejected.** Raising the fence when a restore ends: the rule would then depend on who ingests. Holding the ingestion until the grant arrives: a leader without the oracle would queue requests without a bound.

**Cost.** A restore repeats the first ingestions of a leader that has committed nothing, after 50 ms.

**Tests.** The defect `ingestion-needs-no-grant` of the model `internal/testing/model/fence`. Without the fix, `stale-leader-ingestion` fails in 30 of 30 seeds (breakage `ingestion-skips-fence`).
