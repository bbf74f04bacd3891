# An action dropped the rest of a callback that it had not awaited

- **Found by** an independent review of the [fix for calls without `await`](action-call-is-lost-silently.md).
- **Symptom.** With `ids.forEach(async ...)`, each callback stopped at its first `await`, and the action succeeded.
- **Cause.** After the handler had returned, only failures were delivered to the VM.
- **Fix.** The engine records the async functions of the app that are suspended while nothing but an ignored `catch`, as an independent test asked, has a reaction on their promise. The action continues, with its fetches, while there is
  such a function and a call is in progress. The loser of a race has a reaction, so it does not delay the action. Its next call is rejected, and so is that of an ignored `then` chain
  or `Promise.all`, which fails the action unless something handles it. The log has a warning whenever such code is left.
- **Rejected, by argument.**
  - Delivering every success lets the loser of `Promise.race([work(), timeout])` run to its end, and delays the answer.
  - Rejecting every later call hides the loss in a callback with a `catch`, and fails an action whose heartbeat happens to be between two calls.
  - Waiting for timers never ends an action with a heartbeat loop, and the manual has always said that timers stop. So a callback that waits only for a timer is still not resumed, nor is one in an ignored
    `Promise.allSettled`, which has reactions as a loser has (`TestKnownIssueActionDropsACallbackThatLooksAbandoned`).
- **Cost.** An ignored async function that loops for ever without a timer now runs until the action's timeout. A test that expected such an action to succeed was replaced by
  `TestEndlessLoopWithoutAwaitEndsAtTheTimeout`, and by the same loop as the loser of a race.
- **Test.** internal/server/action/detached_test.go.
