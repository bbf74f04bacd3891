# One anonymous client kept the others of its address waiting

**Found by** the measurements of [client memory](../client-memory.md).

**Symptom.** One anonymous socket opened 4,000 subscriptions with different results of 1 MB. Of 160 small HTTP queries from the same address in the next 8 s, 104 were refused, and the rest took 7.8 s at the median.

**Cause.** An address is one caller, and a caller's new work is one queue, which is served in order and refused by its delay.

**Fix.** An address has a second queue, for its connections that hold over 128 KiB of client memory. In the same run no query was refused, and they took 5 ms at the median and 35 ms at most.
With results of 10 kB and costly runs, it was 8.2 s and 101 refusals before, and at most 24 ms after. One run each, on four cores.

**Rejected,** both by argument.

- A flow for each connection. Each flow is entitled to a quarter of a processor, so one client would get all processors by opening connections.
- Connections that take turns within the caller's flow. Refusal after 2 s relies on the oldest job being first. With turns, a young job at the head holds back the overdue ones of other connections, each time for up to 2 s.

**Cost.** An address has two shares of a quarter of a processor instead of one.

**Test.** `TestAnonymousClientDoesNotQueueBehindALargeOneAtItsAddress`.

**Open.** Large connections of one address still share a queue: `TestKnownIssueAnonymousClientsOfOneAddressShareARunQueue`. So do small ones, and without a token nothing tells one client with many connections from many clients.

**Later.** The [fair queue](../fair-queue.md) replaced the second queue. Connections take turns within the turn of their address, and mutations expire from a separate list.
