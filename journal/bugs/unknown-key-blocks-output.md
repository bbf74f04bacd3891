# A token with an unknown key held back its socket's updates

**Found by** a reading of the gateway.

**Cause.** The connection's job waits up to 5 s for the provider's keys. Only that job wrote a backlog, or what exceeded one batch.

**Fix.** While the job waits, a timer writes in its place every 10 ms. The input stays in order.

**Cost.** One timer for each `authenticate` line.

**Test.** `TestOutputContinuesWhileATokenWaitsForItsKey`.
