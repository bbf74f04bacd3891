# `loadMore` undid the update of a mutation in flight

- **Found by:** an independent test of the clients.
- **Symptom:** A removed row came back between `loadMore` and the mutation's reply.
- **Cause:** A stream that opens after the send has no snapshot that is known to lack the commit, so it was shown without the
  update.
- **Fix:** Such a view holds its first value back until the reply, and a paginator keeps its old pages. After 1.5 s a plain
  subscription shows the value as stale.
- **Cost:** New subscriptions and pages of an affected query wait for the reply.
- **Test:** optimistic.test.ts, the last two tests.
