# An IP address set a file's decimal separator

**Found by** an independent test of the fixes to import and export.

**Symptom.** `192.168.100.200` in a column of any type turned another column's 1.125 into 1125.

**Cause.** [The fix for union columns](union-column-decimal.md) let a cell that may be text count as a number of the file.

**Fix.** Such a cell never settles the separator, and an address is text.

**Cost.** None.

**Test.** `TestCellThatMayBeTextDoesNotSettleTheDecimalSeparator`.
