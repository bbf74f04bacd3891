# A recurring job ran twice after a pause that began with its run

- **Found by** an independent test of jobs under faults.
- **Symptom.** A server or its storage was paused for 4.3 s, a few milliseconds after a due time. A job with an interval of 2 s then committed twice within milliseconds.
- **Cause.** The [bound on a server's clock](bug-server-clock-step-stops-recurring-jobs.md) took the age of the transaction's stamp for a lead of that clock. So the next due time was already past.
- **Fix.** A lead counts only if a fresh stamp confirms it, compared with the time before its request.
- **Cost.** One more round trip for an attempt whose stamp is over 1 s behind the server's clock.
- **Test.** `TestRecurringJobRunsOnceAfterAPauseAtItsStart`.
