# A function caught `[redacted]` in place of ordinary data

**Found by** an independent test of patched results, and a review of the design. A variable had the value `Chicago`. A parent that caught a subquery's error with `{ depot: "Chicago" }`
pushed and committed `[redacted]`, and two servers gave different results for the same data. An action caught the same from all three kinds of callee.

**Cause.** An error was redacted where it was thrown. The redacted values are those that the process has ever read, so they are in no read set.

**Fix.** An error is redacted where it leaves the server: in a reply, a push, the log, a job's record and a request record.

The request record needed a decision. If the reply of a commit is lost, an action's retry reads the error from that record. Storing the original would let a server that has not yet
read the variable send it to a client. So the record is redacted, and the action keeps what its runs have thrown, and takes the error whose redacted form the record has.

**Cost.** A thrown error with a variable in it is held twice while it is a subscription's result.

**Tests.** `TestFunctionsCatchErrorsWithoutRedaction`, `TestErrorsAreRedactedWhereTheyLeaveTheServer`.
