# A killed server's reservation blocked its rows for up to 10 s

**Found by** an independent check of clients' histories under faults.

**Symptom.** After a kill during the second run of a mutation of 2.1 s, its row was blocked for 4.1 s.

**Cause.** A reservation lasted twice the running time, whether or not its server was alive.

**Fix.** A reservation of over 1 s has a lease of 1 s, which the server renews every 200 ms. Ending it with the connection would
miss a server that is paused or cut off. The row was then blocked for 0.9 s.

**Cost.** Five messages a second to each region of such a reservation. A server that pauses for a second loses the protection of
one run. A node of 9c81c87 ignores the lease.

**Tests.** `TestClaimEndsWithItsLeaseOrItsTimeout`, `TestLongClaimsHaveLeasesThatAreRenewedUntilTheyEnd`.
