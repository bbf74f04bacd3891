# A scheduled action had its effect on a server that could not record it

- **Found by** independent tests of Go upgrades.
- **Symptom.** A server that waited for its deploy took scheduled actions, and an old server kept its running ones after the deploy. Each called its service, waited 60 s for a
  Go mutation, and counted as failed.
- **Cause.** Only the gateway knew that a server was not ready, and a call was retried on the same server.
- **Fix.** A server that is not ready scans no jobs, and a lease commits only on a server with the active Go code. A call of a function that the server lacks is not retried.
  It interrupts a job as a shutdown does, so the job runs again elsewhere. A job that makes no such call finishes where it is, and repeats no effect.
- **Remaining.** A client's action cannot move. Its call now fails at once. Forwarding it needs a channel between servers, which they do not have.
- **Cost.** A server without the Go app runs no scheduled action while the cluster has Go functions.
- **Test.** `TestJobThatAGoUpgradeOvertakesRunsAgainWithoutAFailure` and `TestServerWithoutTheActiveGoCodeLeasesNoAction`.
