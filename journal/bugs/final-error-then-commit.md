# A request committed after its retry had got a final error

- **Found by** a review of the code (safety-review.md), and reproduced by an independent test of retries.
- **Symptom.** The first attempt waited in a paused server. A deploy removed the function, and the retry got `not_found`. The deploy was reverted,
  the server resumed, and the first attempt committed. `invalid_arguments` and `function_timeout` allowed the same.
- **Cause.** Before a final error, the server looked for a request record but stored none, so nothing excluded a later commit.
- **Fix.** The error is stored as the request's record, of a third kind, before it is reported. Of two attempts, the first to commit decides the reply of both.
  An older server reads the new kind as a thrown error with the same code.
- **Side effect.** A server of an empty cluster can store `not_found` for a request that a backup also has. See [its fix](refusal-hides-restored-commit.md).
- **Cost.** One replicated write for each final error. A request id that got one cannot be used again after the cause is removed.
- **Not covered.** Errors of the gateway, such as `unauthenticated`, come before the caller or the request is known. They speak only of their own attempt.
- **Tests.** `TestNoAttemptCommitsAfterARefusal` and `TestContentionOnRealStorage` in `internal/server/mutation`.
