# One lost region turned off read-ahead for all keys

- **Found by** an independent check of client histories under faults.
- **Symptom.** A query of 5,000 uncached rows in a healthy region took 963 ms instead of 25 ms.
- **Cause.** Read-ahead required the lowest frontier of all keys to have reached the snapshot, so that it could not wait for a key that the run does not need.
- **Fix.** It requires only the frontier of the missed key. Storage ends a range before a lock or another region, which the in-memory test store now does too.
- **Cost.** None measured.
- **Tests.** `TestReadAheadContinuesBesideAStalledSpan` in `internal/server/cache`.
