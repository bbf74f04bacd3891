# Concurrent large queries never ended on a slow link

**Found by** an independent test of the clients on mobile links.

**How it showed.** Of 12 queries of 8 MiB on a link of 2 MiB/s, at most one ended in 120 s, on 40 connections.

**Cause.** The gateway dropped a connection with 64 MiB of unsent replies, and the client then repeated all its queries.

**Fix.** A query whose result would take the unsent replies above 48 MiB, or above the connection's memory, gets `overloaded`, which both clients retry with a smaller window.

**Cost.** A refused query has run in vain, and counts twice in the metric of requests: as answered, and as refused.

**Mutations** cannot be refused after their commit, so over 64 MiB of their replies at first still ended a connection. A large reply is now replaced by `outcome_unknown`, as over HTTP,
and the client's retry gets the stored reply.

**Tests.** `TestQueriesAreRefusedBeforeTheirRepliesEndTheConnection`, and `TestQueriesAreRefusedBeforeTheirRepliesExceedTheConnectionsMemory`.
`TestLargeRepliesOfMutationsAreWithheldBeforeTheyEndTheConnection` replaces a test that expected the disconnect, and bounds the memory of the unread replies instead.
