# A readiness check delayed the exit of a stopped server

- **Found by** an independent test of the [order of rollbacks](cancelled-rollback-returns.md).
- **Symptom.** With storage paused just after a rollback took effect, SIGTERM took up to 19.8 s instead of 9.9 s.
- **Cause.** The copy of the rollback's start waited 10 s for storage. The server then checked its readiness although it was stopping, and that read of the new record waited another 10 s.
- **Fix.** A stopping server skips the check. It still waits for the copy, which orders the rollback.
- **Cost.** None.
- **Test.** `TestServerThatStopsDuringItsRegistrationSkipsTheReadinessCheck`. On an in-memory store that times out every call after the activation, the exit takes 10.0 s instead of 20.0 s.
  An independent test with separate processes measured 9.7 to 10.0 s with `--drain-delay 0s`. With the default it is still 19.7 s: the server serves during that delay, so a check can start at its end.
