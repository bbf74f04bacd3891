# The refusal of a retry said that the mutation did not commit

- **Found:** An independent test of overload, in which 16 of 121 repetitions of committed requests got `overloaded`.
- **Cause:** The messages of retryable errors spoke of the mutation, although a server that cannot reach the request record knows only about its own attempt. The codes and the manual were right.
- **Fix:** They say that this attempt did not commit.
- **Test:** `TestRetryableErrorSpeaksOnlyOfItsAttempt`.
