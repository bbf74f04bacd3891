# Totals were stored as rows

**Found by** an independent test of import and export.

**Symptom.** Footers labeled `Total*`, `TOTAL.`, `Total/day` or `Chicago Total` became loads.

**Cause.** After the word, the pattern allowed only ASCII space, `:` or `(`, and it looked only at the start of the cell.

**Fix.** Any punctuation or Unicode space may end the label, and a label may end with `Total` if the later cells have no letters.

**Rejected.** Any punctuation between the word and more text, which refuses ids such as `SUM-001`.

**Cost.** A row such as `Acme Total,5` needs `--accept totals`.

**Test.** `TestRecordsThatMayBeNoRowsAreRefusedUnlessAccepted`.
