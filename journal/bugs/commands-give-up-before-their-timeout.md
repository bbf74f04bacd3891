# Commands gave up before their timeout

- **Symptom:** A backup or restore ended after seconds of `503 SlowDown`, one `409` or one cut download. `readset run --timeout 5s` failed at once just after a deploy.
- **Cause:** The S3 library makes ten quick attempts, and none for a body. Only the WebSocket call of `run` was retried, not its lookup of the function, nor any request of `deploy`, `export` or `job`.
- **Fix:** One `retry.Policy` repeats whole requests. A POST whose outcome is unknown is repeated only if it has a request id.
- **Cost:** A wrong S3 port now fails only at `--timeout`, so each retry is printed.
- **Tests:** `TestBucketOutlastsTransientFailures`, `TestRunRetriesWithOneRequestID`, `TestPostIsRepeatedOnlyAfterARefusalWithoutEffect`.
