# One user's `authenticate` lines stalled other users

**Found by** an independent test of the gateway.

**Cause.** The work of a line grew with the connection's subscriptions, and ran in the one flow that is never charged.

**Fix.** That of [the burst's memory](authenticate-burst-memory.md). The job runs in a flow of its caller.

**Rejected.** The caller's flow of new work, in which a routine refresh would wait behind that user's slow queries.

**Cost.** One more flow for each caller.

**Test.** `TestChangesOfIdentityInOneMessageShareTheirWork`.
