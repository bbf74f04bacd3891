# A scheduled action had its effect on a server that could not record it

- **Found by** independent tests of Go upgrades.
- **Symptom.** A server that waited for its deploy took scheduled actions, and an old server kept its running ones after the deploy. Each called its service, waited 60 s for a
  Go mutation, and counted as failed.
- **Cause.** Only the gateway knew that a server was not ready, and a call was retried on the same server.
- **Fix.** A server that is not ready scans no jobs, and a lease commits only on a server with the active Go code. A call of a function that the server lacks is not retried.
  It interrupts a job as a shutdown does, so the job runs again elsewhere. A job that makes no such call finishes where it is, and repeats no effect.
- **Second fix.** A client's action and an HTTP action cannot move, so their next call still failed after their effects. From cluster version 23 the old server stores such a call, and a server with the active code
  takes it, makes it with the same caller and request id, and stores the reply. One transaction deletes the stored call, so either one server makes it or the sender withdraws it after 10 s.
  Rejected, by argument: a deploy that waits for running actions refuses new ones for up to an hour; running the old function gives two results for one label; servers have no address or credential for each other.
- **Cost.** A server without the Go app runs no scheduled action while the cluster has Go functions. Each Go server reads one cached range ten times a second. A forwarded call takes four more commits,
  and its arguments or result can have about 20 MiB.
- **Test.** `TestJobThatAGoUpgradeOvertakesRunsAgainWithoutAFailure` and `TestServerWithoutTheActiveGoCodeLeasesNoAction`; `TestClientsActionThatAGoUpgradeOvertakesCallsTheNewCodeOnce` and `TestCallThatNoServerTakesFailsAndIsNeverMade`.
