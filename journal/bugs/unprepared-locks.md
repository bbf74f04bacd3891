# A killed server's unprepared locks lasted 5 s

**Found by** an independent check of clients' histories, and scripted by a test of regions.

**Symptom.** After a kill while a server sent a mutation of 60,000 rows, the first row was blocked for 4.9 to 5.0 s.

**Cause.** The timeout of the locks grows with the transaction, and the leader waited for all of it.

**Fix.** The lease of [reservation-outlives-server.md](reservation-outlives-server.md), until the prepare is proposed.
Restarting the timeout at each part would miss a small participant, which has all its parts and waits for a large one.
The row was then blocked for 1.1 s.

**Cost.** A pause of a second aborts a large commit, which is retried. Renewals queue behind the parts in flight, so the lease grows by
250 ns for each of their bytes: at most about 130 ms for each region, unless single values are larger than a part.

**Tests.** Those of that bug, and `TestRenewalDoesNotDelayRecovery`.
