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
| Keep all records on the stores of the system region | No further stores could stall all keys, but three would replicate a record of every mutation, whatever the cluster's size |

**Not built.** A request id contains its time, so the system region could assign the ids after some time to another region. That is safe only above every id that the lost region may have
accepted, and ids may be dated 24 hours ahead. Each region would need a durable ceiling on them, and one client with a fast clock would raise it and so defeat the scheme.
Routing, splits, backups and servers of earlier releases all assume that the hash alone selects the region.

Two later designs would spare the requests that begin during the outage, and neither was built. A request that was sent before it stalls in any design.

| Design | What it needs |
|---|---|
| A server that has never sent a prepare for an id says so. A client that has sent the id once, on this connection, draws another | Both clients, and a record in the offline queue that the id has never left. HTTP callers with their own ids gain nothing |
| An id that is dated ahead is also recorded beside the system region, which then takes the ids of an outage | Every server must agree on each outage's range of times for 24 hours, across backups too. An error runs a request twice |

A [home](../../docs/functions.md#request-homes) avoids the problem for a mutation that declares one.

**Test.** `TestKnownIssueLostRequestRegionStallsCommitsOfOtherKeys` is expected to fail.
