# A server that could not verify tokens made its Go version current

- **Found by** an independent test of Go upgrades.
- **Symptom.** The first server of a new version started while the identity provider was down. It was never ready, but the previous servers, which had the keys, stopped answering.
- **Cause.** The registration did not depend on the server's readiness.
- **Fix.** A server without keys neither proposes nor activates its version, unless the cluster has no code yet. It waits, and logs why.
- **Second fix.** A test of that fix found that a version which was killed while it waited could later replace a newer one. It now records its start before it waits.
  A server that is killed earlier, before it has stored anything, is still unknown to the cluster.
- **Cost.** If no previous server is left, anonymous callers and jobs of the Go app wait for the provider too.
- **Tests.** `TestServerWithoutTheKeysOfItsProviderDoesNotReplaceAGoVersion`, `TestServerThatCannotServeDoesNotActivateAPendingGoVersion`,
  `TestVersionThatWaitedToServeCannotReplaceALaterOne`.
