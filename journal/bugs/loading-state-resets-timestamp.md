# A subscription's timestamp fell to 0 after `setAuth`

- **Found by:** an independent test of the TypeScript client. Release 9c81c87 did not have the bug.
- **Symptom:** After `setAuth` and a mutation with an optimistic update, a second subscription to the same query reported the previous user's last label, and then 0. Neither state had a value.
  That occurred in 17 of 20 trials against `readset dev`, and in none of 20 with the fix.
- **Cause:** A subscription hides a snapshot that may lack a commit from before it opened. It then returned to the initial state, although it had already reported the label that a view keeps across `setAuth`.
- **Fix:** That state keeps the subscription's last timestamp, as a paginator's does.
- **Cost:** None.
- **Test:** labels.test.ts, "a subscription that opens after setAuth".
