# A run waited for a lock on a key that it had only prefetched

- **Found by** an independent test of the subscription server.
- **Symptom.** A query that no longer read a locked row got no push in 25 s.
- **Cause.** A miss also loads the keys of the previous run. The locked key's frontier was not held, so it was among them. A mutation prefetched the rows of
  an index scan whether they were held or not.
- **Fix.** Locks hold their keys ([lock-in-doubt-exhausts-server.md](lock-in-doubt-exhausts-server.md)). A prefetch leaves out stalled keys, also those that stall while it waits.
- **Cost.** None measured.
- **Tests.** `TestPrefetchDoesNotFailOnAStalledKey` in `internal/server/cache`, and `TestSlowReadHoldsTheLockedKeysOfItsRegion` in `internal/cluster/kvclient`.
