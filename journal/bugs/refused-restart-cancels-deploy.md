# The restarts of a refused Go server canceled TypeScript deploys

**Found by** an independent test of Go upgrades.

**Symptom.** A service manager restarted a refused Go version every second. Five of five deploys with a backfill failed with "a later deploy replaced this one".

**Cause.** The [order of deploys](earlier-deploy-replaces-later.md) held within each language, and each restart replaced the pending target of the other.

**Fix.** A Go server waits for a pending TypeScript deploy if it restarts a candidate version, or started before that deploy. It stops waiting after 30 s without progress,
since the target may need servers of the previous Go version.

**Rejected.** Exiting: without a service manager, the upgrade would not happen.

**Cost.** Such a server becomes ready only after that deploy.

**Test.** `TestEarlierGoServerWaitsForAPendingTypeScriptDeploy`.
