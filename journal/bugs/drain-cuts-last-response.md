# A drain could cut off the last HTTP response

**Found by.** Repeated runs of the tests of actions on busy cores: `TestNestedActionStartsDuringADrain` failed 1 of 32, with EOF in place of the action's result.

**Cause.** The drain ends once no request is in progress, and the gateway then closed every HTTP connection. A request ends before its response is written.

**Fix.** After the drain, the gateway closes its listener and waits up to 1 s for the HTTP connections that are still active.

**Failed attempt.** The EOF was first taken for the reuse of an idle connection that the drain had closed. The test still failed without keep-alive.

**Cost.** A shutdown takes up to 1 s longer while an HTTP connection is active or has sent no request yet.

**Correction.** An independent test of this fix read a result of 12 MB at 2 MB/s, and got 2.2 MB of it. The gateway now counts each query, mutation, action and HTTP action until its response
is flushed, and waits for those until `--drain-duration` has passed. The server's usage could not serve for that, since the drain gives up on it 2 s after the last client was asked to move.

**Test.** `TestShutdownWaitsForAnHTTPResponseThatIsBeingWritten`, `TestShutdownWaitsForASlowReaderOfAnHTTPResponse`.
