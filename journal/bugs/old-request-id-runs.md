# A request id older than `--request-retention` still ran

**Found by.** An independent test of the gateway.

**How it showed.** With a retention of one minute, a mutation with an id of 12 hours committed.

**Cause.** Only the floor of requests enforced the retention, and it rises only in a sweep.

**Fix.** A leader refuses a request without a record if both the oracle and the coordinator's clock say that it is too old. One whose record remains
still gets its reply.

**Cost.** One more field in each prepare.

**Test.** `TestRequestOlderThanTheRetentionDoesNotRun`.
