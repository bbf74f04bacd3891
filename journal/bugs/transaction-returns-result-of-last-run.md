# A transaction returned the result of its last run, and not of the run that committed

- **Found by** an independent test of actions and a review of the design.
- **Symptom.** During failovers `ctx.scheduler.cancel` returned false for a job that it had canceled, and `env remove` said "there is no variable" of one that it had
  removed. A recurring action ran twice at once. Separately, `ctx.scheduler` gave up after 10 s of an outage, where other calls wait for a minute.
- **Cause.** Callers of `Transact` kept results in captured variables. After an unknown outcome the body runs again, sees its own writes, and then succeeds through the
  request record. A job kept the lease of a run that had conflicted, when the next run skipped the occurrence.
- **Fix.** `mutation.Call` keeps the result of each run in memory, and stores the run's index in the request record. Storing the result itself would not do for a lease,
  which holds a function and a reservation. `Commit` can be repeated under one request id, which `ctx.scheduler` and the outcome of a lease use.
- **Cost.** One byte in the request record of each of the server's own transactions.
- **Test.** `TestCallReturnsTheResultOfTheRunThatCommitted` and `TestOccurrenceWhoseLeaseDidNotCommitDoesNotRun`. `kvtest.UncertainStore` reports an unknown outcome for
  every commit; the tests of variables, jobs, deploys, imports, folds and sweeps use it.
