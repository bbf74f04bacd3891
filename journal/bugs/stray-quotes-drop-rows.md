# Rows between two stray quotes were dropped

**Found by** an independent test of import and export.

**Symptom.** Two ditto marks in a padded file, or an unclosed quote before `'98 Volvo`, put later rows into one cell, and the import succeeded.

**Cause.** Cells were trimmed, and blank records skipped, before the check. Any leading apostrophe counted as an export's marker.

**Fix.** The check sees the untrimmed cells first. The apostrophe case equaled an export byte for byte, so an export quotes every cell of such a record, and the marker counts only then.

**Cost.** An older export with a cell that looks like rows needs `--accept multiline`, and then imports exactly. In a file of one column the apostrophe case still equals an export.

**Test.** `TestRecordsThatMayBeNoRowsAreRefusedUnlessAccepted`.
