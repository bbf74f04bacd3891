# `loadMore` restarted the server's stale timer

- **Found by:** an independent test of the clients.
- **Symptom:** A list that could not advance lacked a commit for 2.9 s with `isStale: false`.
- **Cause:** `loadMore` closed the old subscription just before the server would have reported it as stale.
- **Fix:** It stays open until the new group is ready. The frozen pages are stale when it is, or 400 ms after its value changes.
- **Cost:** Until then the client has both subscriptions.
- **Test:** optimistic.test.ts, "loadMore does not postpone the server's stale mark" and the next test.
