# A query that kept throwing kept the cause of its first failure

- **Found by:** an independent test of patching.
- **Symptom:** The admin got the first cause and stack at every later label, and the log lacked the later causes.
- **Cause:** `Result.isEqual` ignored `Detail`, and all such errors have the same message.
- **Fix:** It compares `Detail`.
- **Test:** `TestThrownErrorHasTheDetailOfItsOwnRun`.
