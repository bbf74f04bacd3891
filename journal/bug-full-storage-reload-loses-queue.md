# On a full storage, a reload after a brief connection loses stored mutations (open)

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With 100 stored mutations and a full quota, a tab connected for 30 ms and then reloaded. None ran, and none was reported.
- **Cause:** `OutboxEntry` removes a record whose request id it cannot write, so that a restore cannot send it under a second id.
  It does so for the whole window of up to 256 mutations, which are then only in memory.
- **Fix:** None was attempted. Keeping the record could run it twice, and removing only the oldest would still lose that one.
  Reserving space for the id in each record is left to try.
- **Test:** storage.test.ts, "known issue, expected to fail: on a full storage, a reload loses".
