# `import --merge` failed halfway on a duplicate within its file

- **Found:** An independent test of indexes. 2,000 of 3,000 rows had changed.
- **Cause:** The command finds duplicates between batches from the file's fields, and the key also had a stored field.
- **Fix:** A dry run returns the keys that include stored values, and the command sorts them with the others.
- **Test:** `TestMergeWithADuplicateThatIncludesStoredValuesWritesNothing`.
