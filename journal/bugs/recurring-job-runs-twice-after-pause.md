# A recurring job ran twice after a pause that began with its run

- **Found by** an independent test of jobs under faults.
- **Symptom.** A server or its storage was paused for 4.3 s, a few milliseconds after a due time. A job with an interval of 2 s then committed twice within milliseconds.
- **Cause.** The [bound on a server's clock](server-clock-step-stops-recurring-jobs.md) took the age of the transaction's stamp for a lead of that clock. So the next due time was already past.
- **Fix.** A lead counts only if a fresh stamp confirms it, compared with the time before its request.
- **Cost.** One more round trip for an attempt whose stamp is over 1 s behind the server's clock.
- **Second fix.** A test of that fix still saw two commits after 4 of 44 pauses of all storage nodes. Until the oracle has logged a new ceiling, even a fresh stamp has the time from before the pause.
  A recurring job now measures a lead twice, 250 ms apart, and is deferred unless the lead is gone or equal within 125 ms.
- **Its cost.** A recurring job starts 250 ms later on a server whose clock is over 1 s ahead, and may do so after an outage.
- **Tests.** `TestRecurringJobRunsOnceAfterAPauseAtItsStart`, `TestRecurringJobRunsOnceIfTimestampsStallAfterAnOutage`.
