# A result that could never fit made its client reconnect without end

**Found by** an independent test of the subscription server.

**Symptom.** With `--client-memory 256MiB`, a result of 50 MB gave neither a value nor an error.

**Cause.** Output without memory closes the connection, so that the client tries another server. Above a sixth of the budget, every server does that.

**Fix.** Such a query or subscription gets `limit_exceeded`, which names the flag.

**Cost.** One comparison for each push.

**Test.** `TestResultThatCanNeverFitGetsAnError`.
