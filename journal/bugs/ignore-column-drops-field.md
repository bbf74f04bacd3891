# `--ignore-column Note` also dropped the field `note`

**Found by** an independent test of import and export.

**Cause.** Names were compared without case, before the fields were.

**Fix.** A column that is a field is left out only by its exact name. If a CSV file has only the other spelling, the import is refused, since either reading could be wrong.

**Cost.** A command that named a field in another case must spell it exactly.

**Test.** `TestIgnoredColumnDropsNoFieldOfAnotherCase`.
