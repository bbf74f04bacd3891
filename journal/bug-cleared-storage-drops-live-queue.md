# A cleared storage dropped the queue of a running client

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** After a plain HTTP tab's IndexedDB was cleared, its two unsent mutations ended with `outcome_unknown`.
- **Cause:** A missing record without a claim counted as another client's cancellation.
- **Fix:** A cancellation leaves a marker. Without one, the record's creator stores and sends it again during its first hour, in
  which any claim that was cleared had the same derived id.
- **Cost:** An older mutation still ends with `outcome_unknown`, and a restored one is dropped. A cleared storage does not show
  whether another client sent them, so sending could run them twice. Two tests record this known issue.
- **Test:** claims.test.ts, "after the storage is cleared".
