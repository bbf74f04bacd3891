# A query that outlasted its connection left a memory charge

**Found by.** Repeated runs of the gateway's tests on busy cores: `TestUpdateOvertakesABacklogOfReplies` failed 1 of 450, since the memory of clients did not return to 0.

**Cause.** The check of [a query's reply](large-replies-livelock.md) charged for it even after the connection had been released. If the socket had a backlog then,
no later write trimmed the charge. Each such connection reduced the server's memory for clients, and its caller's share, until a restart. No release has the bug.

**Fix.** A closing connection, which drops the reply, charges nothing for it.

**Test.** `TestQueryThatOutlastsABlockedConnectionLeavesNoCharge`.
