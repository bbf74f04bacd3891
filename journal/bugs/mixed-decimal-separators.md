# One file was read with both decimal separators

**Found by** an independent test of the fixes to import and export.

**Symptom.** `1.5` and `1,2` in a column of numbers or text were both stored as numbers.

**Cause.** If no other column settled the separator, [each such cell](text-cell-sets-decimal-separator.md) chose its own.

**Fix.** They must agree, or the file needs `--decimal`.

**Cost.** None.

**Test.** `TestColumnOfSeveralKindsUsesTheDecimalSeparatorOfTheFile`.
