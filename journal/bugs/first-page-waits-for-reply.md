# A new paginated list waited for the reply to an optimistic mutation

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** A list that opened during a slow mutation with an optimistic update had no first page for 7.7 s.
- **Cause:** Pages that lacked an update were never shown, even if there were no previous pages to show instead.
- **Fix:** Such pages wait only while there are previous ones. A first page shows as stale after 1.5 s, like any subscription.
- **Cost:** None.
- **Test:** optimistic.test.ts, "a list that opens while a reply is overdue".
