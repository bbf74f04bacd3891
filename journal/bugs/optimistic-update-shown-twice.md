# An optimistic update was applied over its own commit

- **Found by:** an independent test of the fixes to the TypeScript client.
- **Symptom:** With two plain HTTP tabs, an entry showed twice after an outage, until the reply.
- **Cause:** The other tab sent the mutation first, and its creator pinned its subscriptions only at its own first attempt.
- **Fix:** Without Web Locks, a client pins them as soon as it is connected and the mutation may be stored.
- **Cost:** Affected subscriptions hold back new values during the storage operations before the attempt too.
- **Test:** claims.test.ts, "an optimistic update is not applied to a result that arrives before".
