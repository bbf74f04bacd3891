# Replacing an expired derived id ran a mutation twice

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With a full storage and a `--request-retention` of 20 s, a tab that resumed ran a mutation that another had committed.
- **Cause:** The other tab removed the record and could write no claim. The first recreated the record, which is safe only under
  the derived id, but replaced that id after `request_expired`.
- **Fix:** A recreated record counts as possibly sent, and its id is neither replaced nor withdrawn.
- **Cost:** If the storage was only cleared and the id has expired, the mutation ends with `outcome_unknown` instead of running.
- **Test:** claims.test.ts, "the expired request id of a recreated record is not replaced".
