# A pinned value from before an outage was shown as current

- **Found by:** an independent test of the clients.
- **Symptom:** After a reconnect, a board under an optimistic update had `isStale` false with a label from before the outage.
- **Cause:** The view combined the pinned snapshot with the stale flag of the stream's newest one.
- **Fix:** The stream records the newest label at which it was stale, and every snapshot up to that label is stale. A pin is
  overdue after 1.5 s instead of 2 s, which left no time for the push itself.
- **Cost:** None.
- **Test:** optimistic.test.ts, "a value from before an outage stays stale".
