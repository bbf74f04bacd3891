# A server of the current Go version exited with "a later deploy replaced this one"

- **Found by** an independent test of the order of Go versions, in 2 of 2 runs.
- **Symptom.** One of two servers of a new version was paused in the backfill. The other activated the version, and a TypeScript deploy followed. The first exited when it resumed.
- **Cause.** The registration compared only release IDs, and the TypeScript deploy had changed that of the active release.
- **Fix.** A registration is also complete when its Go version is active.
- **Cost.** None.
- **Test.** `TestDelayedServerOfTheActiveVersionStartsAfterATypeScriptDeploy`. With separate processes, the server now becomes ready.
