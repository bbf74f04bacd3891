# Errors that no client could retry were replicated writes

**Symptom.** 200 anonymous HTTP calls of a missing function, without a `requestId`, committed 200 records, each kept for 24 hours.

**Cause.** The commit of a refusal did two jobs: it validated the run's reads, and it excluded other attempts. A request whose id the server made has no other attempt.

**Fix.** Such a request's refusal or thrown error is validated against the change feed, up to a fresh timestamp. If the feed shows a change or is late, the request runs
again at a fresh snapshot, where its error needs no validation. The response leaves out the id. The error is still stored after an attempt with an unknown outcome,
and if it was thrown in a group, whose commit is shared.

**Rejected.** Always running again needs no new code, but a Go function that times out would take 10 s instead of 5. Starting all such requests at a fresh snapshot adds a round trip to those that succeed.

**Tests.** `TestErrorThatNoClientCanRetryIsNotStored`, `TestUnstoredErrorDoesNotComeFromReplacedData`, `TestErrorAfterAnUnknownOutcomeLooksForTheRecord`.
