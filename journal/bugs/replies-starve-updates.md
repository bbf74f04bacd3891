# Replies kept a connection's updates from being sent

**Found by** an independent test of the gateway.

**Symptom.** A socket that kept querying got no update and no `stale` for 17 s.

**Cause.** A write took all queued replies, and updates only while it was below 64 KiB.

**Fix.** A write takes about 64 KiB of each. Updates never overtake `authenticated` or the end of a subscription.

**Cost.** A backlog of replies is copied once more. An update still waits for the one reply that is being written.

**Tests.** `TestUpdateOvertakesABacklogOfReplies`; `TestUpdateDoesNotOvertakeAChangeOfIdentity` guards the order.
