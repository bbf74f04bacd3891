# A mutation failed for good on data that an acknowledged commit had replaced

- **Found by** an independent test of the subscription server.
- **Symptom.** On a server whose feed was 300 ms late, a mutation got `function_timeout` from a cycle that a commit had removed before the request was sent.
- **Cause.** A first attempt reads the position of the feed, which is safe only because its commit validates the reads. A run that failed
  without a result never committed, and so was never validated.
- **Fix.** Such an error commits with its reads and no writes (`mutation/refusal.go`). After a conflict, or if the read set is incomplete or
  too large, the mutation runs again at a fresh stamp. An error at a fresh stamp needs no validation, so a loop over a hot row still gets its
  final error, and reserves nothing.
- **Not chosen.** Always running again at a fresh stamp would double the time and the processor use of every timeout.
- **Cost.** One commit for each final error, and a second run if its reads changed.
- **Tests.** `TestRefusalDoesNotComeFromReplacedData` and `TestTimeoutIsReportedAlthoughItsReadsKeepChanging` in `internal/server/mutation`.
