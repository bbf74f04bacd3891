# A token refresh restarted the wait for `stale`

**Found by** an independent test of the clients.

**Symptom.** In an outage, clients with short tokens showed old data as current for up to 8.7 s.

**Cause.** A refresh replaces each subscription in the scheduler, and the new one counts its delay from zero.

**Fix.** The gateway marks a subscription stale if it has no result 400 ms after a change of identity. Further changes do not restart that timer. With the scheduler's 1.5 s before the change, the notice stays within 2 s.

**Cost.** A query that needs over 400 ms for a new identity is stale until its result.

**Test.** `TestTokenRefreshesDoNotPostponeStale`.
