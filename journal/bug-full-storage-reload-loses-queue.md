# On a full storage, a reload after a brief connection loses stored mutations (partly fixed)

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With 100 stored mutations and a full quota, a tab connected for 30 ms and then reloaded. None ran, and none was reported.
- **Cause:** `OutboxEntry` removes a record whose request id it cannot write, so that a restore cannot send it under a second id.
  It did so for the whole window of up to 256 mutations, which were then only in memory.
- **Fix:** With Web Locks, only the oldest mutation's record is removed. The others stay stored and unsent until their turn.
- **Still open:** A reload can lose that oldest mutation. Without Web Locks it can lose the whole window: by reading, two clients
  that removed one record at a time would send alternate mutations out of order. Reserving space for the id is left to try.
- **Cost:** While writes fail, stored mutations take one round trip each.
- **Test:** storage.test.ts, "with Web Locks and a full storage" and "known issue, expected to fail: on a full storage".
