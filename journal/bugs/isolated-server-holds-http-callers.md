# A server that was cut off from storage accepted HTTP callers, and held them

- **Found:** An independent test of two servers behind the documented nginx, which has no health checks. With one server cut off, half of all queries and mutations failed after 10 s, actions took up to 41 s, and event streams were 7.5 s late.
- **Cause:** Only WebSockets were refused. The others were assumed to know no other server, which is false behind a proxy.
- **Fix:** An isolated server refuses event streams and change streams. If its last leases show another server, it also refuses calls, actions and routes, and answers the queries and mutations in progress, with `unavailable` or `outcome_unknown`.
- **Result:** In one run, every call had its answer or refusal within 0.13 s, and no action failed. The worst event stream took 2.2 s, since nginx may choose the same server several times.
- **Cost:** A server cannot tell its isolation from an outage of all storage nodes. With several servers, HTTP callers then get retryable errors at once, where they waited for up to 10 s. A single server still waits.
- **Tests:** `internal/server/gateway/isolation_test.go`.

A second test showed that an `EventSource` on such a server never got `stale`, since each stream ended before that notice was due. A server that ends a stream to move it now sends `stale` first
(`TestUnavailableServerEndsStreamsWithLongLeases`).
