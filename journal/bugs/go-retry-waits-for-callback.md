# The Go client retried no call while a callback was blocked

- **Found:** An independent test whose callback sent to an unbuffered channel, while its consumer waited for 3,000 calls of `Mutate`. About 2,000 were refused once, and then waited for their deadline beside an idle server.
- **Cause:** The retry was scheduled by a callback, behind the blocked one. Only final replies bypassed that queue.
- **Fix:** Retries are decided in a queue of their own. `OnRetry` stays among the callbacks.
- **Cost:** `ShouldRetry` may run beside another callback, and `OnRetry` may follow the retry.
- **Test:** `TestRetryDoesNotWaitForCallbacks`.
