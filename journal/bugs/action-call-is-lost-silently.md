# A call of an action wrote nothing, and nobody was told

- **Found by** independent tests of actions and of the admitted limits.
- **Symptom.** An action succeeded although a `runMutation` without `await` had failed. A second payment under the idempotency key of the first returned the first result.
- **Cause.** The server waited for the remaining calls after it had released the VM, and dropped their errors. A key stored only its result.
- **Fix.** The VM stays until the calls complete, and gets their failures, so an unhandled one fails the action; [the code after a success](action-drops-unawaited-callback.md) was a second bug.
  From cluster version 21 a result has hashes of its arguments and its job, and other arguments are refused.
  A later attempt of the same job is exempt, since it may pass a new answer of a service; but not if it uses the key with two sets of arguments itself.
- **Rejected.** Making the arguments part of the key lets a retried job commit twice.
- **Cost.** 33 bytes for each stored result. A webhook that passes the time of day under its event's key now fails on a repeated delivery.
- **Test.** `TestFailureOfACallWithoutAwaitFailsTheActionUnlessItIsHandled` and `TestOnlyALaterAttemptOfAJobMayChangeTheArgumentsOfAKey`.
