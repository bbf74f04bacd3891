# Text in an older CSV export was imported as a number

**Found by** an independent test of the fixes to import and export.

**Symptom.** The list `101,102,103` in a column of any type became 101102103.

**Cause.** [The fix for union columns](union-column-decimal.md) read grouped digits as a number, and 9c81c87 does not mark them.

**Fix.** They are a number only with `--decimal`. Otherwise they stay text in a comma-separated file, and are refused in others.

**Left.** Text that itself starts with an apostrophe, and whose rest only this version marks, such as `'.5` or `'Chicago Total`, loses the apostrophe in an older CSV export. It equals a current export of the rest.

**Test.** `TestColumnOfSeveralKindsUsesTheDecimalSeparatorOfTheFile`.
