# A lock in doubt delayed the pushes of other keys once it was 10 s old

- **Found by** an independent test of the subscription server.
- **Symptom.** With 600 queries that read a locked row and a shared one, pushes to readers of the shared row alone took 20 to 29 s.
- **Cause.** Once its history no longer reached back to the lock, the leader answered a request for changes with a reset, without looking at its locks.
  The server released the key's frontier. Its readers then waited in storage reads, and 256 of them stop the flow of a herd.
- **Fix.** A reset also lists the locked keys. The server keeps holding those, and resets each once, when its lock ends. An older server
  already repeats the request for a single locked key.
- **Cost.** A server repeats its request about once a second for as long as the lock lasts.
- **Tests.** `TestChangesListALockThatIsOlderThanTheHistory` in `internal/storage`, `TestLockOlderThanTheHistoryHoldsItsKeyAndIsResetOnce` in
  `internal/cluster/kvclient`, and the simulation scenario `long-outage-with-locks`.
