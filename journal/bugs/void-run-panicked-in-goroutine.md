# A cache miss ended the server if a Go query used its context from another goroutine

- **Found by:** a review of the documented limits.
- **Symptom:** One anonymous call of a query that read two uncached rows, each in a goroutine under one mutex, ended each server that got it.
- **Cause:** A cache miss voids a first run, and the next use of the context panicked to end a loop that ignores errors. Only the handler's goroutine
  recovers.
- **Fix:** The context of a void run panics only if the frame that recovers is on the caller's stack. Elsewhere, table calls return the error again.
- **Test:** `TestCacheMissDoesNotPanicInAGoroutineOfAQuery`.
