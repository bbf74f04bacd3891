# Each occurrence of a recurring action replaced its failed run

- **Found by** independent tests of the admitted limits and of the alerts.
- **Symptom.** A failed run got 1 of its 10 attempts, and left no trace. An action that always failed never raised `ReadsetJobsFailed` if its interval was shorter than its
  retries. A deploy that changed the arguments started a second run beside the first.
- **Cause.** All runs shared one record, whose id was a hash of the arguments.
- **Fix.** From cluster version 21 a recurring action has two records, whatever its arguments. The oldest run that has not succeeded keeps one, as that of a recurring
  mutation does, and later occurrences share the other. Every lease reads both, and a retry waits for a run in progress.
- **Rejected.** Skipping occurrences while a run waits for its retry breaks "a failed run does not affect the schedule". A record for each occurrence grows without a limit.
  Moving a failed run to another record changes its `jobId`.
- **Cost.** Two more point reads for each lease of a recurring action.
- **Test.** `TestOldestFailedRunOfARecurringActionGetsAllItsAttemptsAndIsKept` and `TestRunOfARecurringActionExcludesRetriesAndRunsWithOtherArguments`.
