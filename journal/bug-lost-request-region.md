# A lost region of request records stalls mutations of other keys

**Found by.** `readset-bench chaos --faults lose-request-region`.

**How it shows.** With one of four such regions without a majority, a quarter of all mutations wait until it returns, whatever keys they use.

**Cause.** A mutation commits together with its request record, and the request id alone selects the record's region.

**Why it stays open.** A retry can reach any server, and can read and write other keys than the first attempt, since the data or the function may have
changed. The two share only the id. At-most-once execution thus needs a quorum that the id determines, and that intersects the first attempt's. While that
quorum is unreachable, a server cannot tell a new request from one that committed there.

| Alternative | Why it fails |
|---|---|
| Store the record with a written key | A retry that writes other keys must search every region, so any lost region blocks it |
| Use a second region while the first is down | A request that committed in the first runs twice |
| Let the client mark its first attempt | A proxy may repeat that attempt, or delay it beyond the retry |
| Write each record to two of three regions | It tolerates one lost region, but the nodes whose loss stops one can stop two. Every commit gets another participant |

**Test.** `TestKnownIssueLostRequestRegionStallsCommitsOfOtherKeys` is expected to fail.
