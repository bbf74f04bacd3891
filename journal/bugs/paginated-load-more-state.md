# `loadMore` in an outage cleared `isStale` and froze optimistic updates

- **Found by:** an independent test of the clients.
- **Symptom:** Old rows were unmarked until the next failed dial. An aborted removal stayed visible, and a new one did not show.
- **Cause:** The paginator kept a plain copy of the old group's state, and a stream that was created offline was not stale.
- **Fix:** The old pages stay in the registry as a view of a frozen stream, which gets optimistic updates and becomes stale at a
  disconnect or after 1.5 s. A stream that opens during an outage starts stale.
- **Rejected:** Keeping the old group live: under constant writes the new group might never reach its label.
- **Cost:** None.
- **Test:** optimistic.test.ts, "after loadMore in an outage".
