# A stored bundle that does not load blocked the whole database

- **Found by** an independent test of upgrades.
- **Symptom.** A module deployed under a97cea8 called `localeCompare` with `es-MX` in its top-level code, which 9c81c87 refuses. After the
  upgrade every query, export and deploy failed, also in a cluster restored from the backup.
- **Cause.** Loading a catalog version evaluated its bundle, and everything that needed the schema or the record loaded the version.
- **Fix.** The record and the schema load without code (`catalog/bundle.go`). A module that fails leaves the others running, and its functions
  answer `unavailable`. That code is retryable, so queued and scheduled mutations wait for the repair. Recurring jobs are not compared with
  an incomplete bundle, which would delete those of the failed module.
- **Cost.** The deploy that replaces a failed module cannot compare its arguments. All recurring jobs wait until then.
- **Tests.** `TestStoredBundleThatDoesNotLoadBlocksOnlyItsFunctions`, `TestStoredModuleThatThrowsLeavesOtherModulesRunning`.
