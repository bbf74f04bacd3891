# A number in a union column ignored the decimal separator

**Found by** an independent test of import and export.

**Symptom.** With `--decimal ","`, `1.250` in a field of a number or `"TBD"` was stored as 1.25.

**Cause.** Only columns of numbers alone used the file's number format. The others read their cells as JSON.

**Fix.** `cellFormat.isNumeric` decides for parsing, for the detection of the separator and for an export's marker.

**Rejected.** Reading every cell that parses as a number: in a field that also holds strings, that alters `007`, `+1555` and the list `1,2`.

**Cost.** In such a field, `980,5` between semicolons is a number where it was text. The first version also [took lists for numbers](old-csv-export-changes-text.md).

**Test.** `TestColumnOfSeveralKindsUsesTheDecimalSeparatorOfTheFile`.
