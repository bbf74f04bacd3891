# A slow shared query waited for the other work of its first subscriber

- **Found by** an independent test of the subscription server.
- **Symptom.** A query of 80 ms was pushed 12 to 14 s late to a second caller, while the first had looping calls in flight.
- **Cause.** After two runs above 50 ms, a query was queued only in the flow of its oldest member.
- **Fix.** It is queued in the flows of its first four distinct callers. The first to have its turn runs it and pays.
- **Not chosen.** With a flow for each shared query, two callers could take a share for each of any number of queries.
- **Cost.** Up to three queue entries that find nothing to do. If all four callers are busy, a fifth waits.
- **Tests.** `TestSlowSharedQueryDoesNotWaitForItsFirstSubscriber` in `internal/server/scheduler`.
