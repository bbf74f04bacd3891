# Runs that waited for a lock in doubt exhausted the server

- **Found by** an independent check of client histories under faults.
- **Symptom.** The server grew from 59 to 3,700 MiB, and 8 of 16 calls on other rows were refused.
- **Cause.** A run is parked only if its key's frontier is held. A lock held it only if the server had cached the key when the intent arrived, and only
  for 10 s ([old-lock-blocks-herd.md](old-lock-blocks-herd.md)). Otherwise each run waited in a storage read, with its VM. A mutation was
  also abandoned only once, after 400 ms, and then kept its admission permit and a waiting read in the region.
- **Fix.** When a read is repeated after 200 ms, the storage client asks that leader for all locked keys of the region, with the existing request for
  changes, and holds them until their locks end. A mutation leaves its function at each held key, releases its permit, and waits for the frontier.
- **Not chosen.** Asking only for the key that was read would make the readers of each further locked key wait again. Holding the keys at the read's
  timestamp would park runs 300 ms sooner, but a frontier must never fall.
- **Cost.** One more request per region while reads of it take over 200 ms. A leader waits only for the first of the keys found, so another may stay
  held up to 1 s after its own lock ends.
- **Tests.** `TestSlowReadHoldsTheLockedKeysOfItsRegion` in `internal/cluster/kvclient`, `TestMutationLeavesItsFunctionAtOnceAtEachHeldKey` in
  `internal/server/mutation`, and the simulation scenario `long-outage-with-locks`.
