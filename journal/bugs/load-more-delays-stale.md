# `loadMore` postponed the stale mark of held-back pages

- **Found by:** an independent test of the clients.
- **Symptom:** With optimistic mutations that took 1.4 s each, a list showed a removed row as current for 2.7 s.
- **Cause:** `loadMore` freezes the shown pages, and gave them a new 1.5 s although a mutation in flight had already held them back.
- **Fix:** If the stream has a newer snapshot, that time counts from the pin.
- **Cost:** None.
- **Test:** optimistic.test.ts, "loadMore does not postpone the stale mark".
