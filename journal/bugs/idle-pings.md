# Idle stores pinged the system leader, and a test had been eased for it

**Found by** a review of replaced tests. The bound of 50 pings in 5 s had become 20 for each store.

**Cause.** The acknowledgement of a report took the echo of a heartbeat. The next heartbeat repeated that echo, which did not confirm the link.

**Fix.** Between storage nodes, an echo of the last envelope sent confirms the link also when it is repeated. The pings fell from 70 to 10. No cost was measured.

**Test.** `TestIdleTrafficOfTheSystemLeaderIsConstant` has both bounds.
