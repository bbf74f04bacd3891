# Subscriptions that filled a connection got its mutations refused forever

**Found by.** A run of `TestMemoryBudget` that never ended. The test was then changed to avoid it, and an independent test of the known issues reproduced it.

**How it showed.** After a client had subscribed up to the memory limit of its connection, an idle server refused each of its mutations as `overloaded`, and the client retried without end.

**Cause.** Requests and subscriptions had one limit, and only the client frees a subscription. The share of a caller had the same flaw.

**Fix.** Whatever its subscriptions hold, a connection's requests have an eighth of its limit, or one request has all of it. They may also use half of the server's reserve, which new subscriptions cannot take.

**Rejected.** A final error for a call that does not fit beside the subscriptions. The call may be the repetition of a mutation that has committed.

**Tests.** `TestSubscriptionsLeaveRoomForRequests`. The writers of `TestMemoryBudget` use the full connection again.
