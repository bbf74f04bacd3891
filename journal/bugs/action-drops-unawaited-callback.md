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
  - Waiting for timers never ends an action with a heartbeat loop, and the manual has always said that timers stop. So a callback that waited only for a timer was still not resumed, nor was one in an ignored
    `Promise.allSettled`, which has reactions as a loser has.
- **Cost.** An ignored async function that loops for ever without a timer now runs until the action's timeout. A test that expected such an action to succeed was replaced by
  `TestEndlessLoopWithoutAwaitEndsAtTheTimeout`, and by the same loop as the loser of a race.
- **Test.** internal/server/action/detached_test.go.

## Callbacks that wait for a timer, or in a chain

- **Found by** an independent test of the first fix.
- **Symptom.** The action still succeeded without the rest of a callback that waited only for a timer, or was in an ignored `Promise.allSettled` or `helper().then(f).catch(log)`.
- **Cause.** Code counted only if nothing had a reaction on its promise, so whatever was not recognized was dropped.
- **Fix.** The engine tracks every call of an async function and every callback of `then` and `finally`. Such code is exempt only if it has lost a race: the reactions lead from its promise to the resolve function of a
  settled promise, or to a closure over one. The action continues for the rest while a call is in progress; for a callback, only if it follows a call.
- **Failed attempt.** Waiting for the timers of all such code. An independent test found ten programs of 7038974d that then waited for a leftover timer or reached their timeout: `sleep(30000).then(() => controller.abort())`, an unused
  deadline, a heartbeat with a flag, and a recursive one, whose job repeated its effects.
- **Second failed attempt** (9e6cd300). Waiting only for the timers of an async callback of `forEach` or `map` that can return. Another independent test found 12 such programs that then waited or timed out, such as hedged requests,
  whose losers also sent theirs. A short bound on that wait would still send those. Four cases of `TestActionCompletesAsyncFunctionsThatItDoesNotAwait` went with the attempt, and their form is an expected failure again.
- **Still open** (`TestKnownIssueActionDropsCodeThatWaitsOnlyForATimer`). Code that waits only for a timer stops, as 7038974d documents. `sleep(1000).then(save)` without an `await` equals the watchdog `sleep(60000).then(markSlow)`
  that relies on that rule, so running the timers ahead to see whether they lead to a call would not separate them either.
- **Cost.** The answer waits for the calls of that code, also for the rest of a `Promise.all` whose rejection the handler has caught, and for a `fetch` that a library such as RxJS has timed out without aborting it.
- **Test.** The same file. `TestActionFailsIfNothingHandlesACallAfterItsEnd` expected an ignored chain and `Promise.all` to fail; they now complete, and it uses the loser of a race.

## Drops without a warning

- **Symptom.** The log said nothing if the dropped code was the loser of a race, a `catch` callback, a job in a library's queue, or the callback of the timer itself.
- **Cause.** The warning depended on the tracked promises, which do not include those.
- **Fix.** Whatever waits for a timer, that timer is pending when the action returns, so this is logged. The timer of `AbortSignal.timeout` is exempt, since an app cannot clear it.
- **Cost.** The timeout of a race that is never cleared is logged too. So each function has this warning at most once a minute on a server.
- **Test.** `TestDroppedTimerIsLoggedOnceForRepeatedRuns`.

## Quadratic time

An independent test started 1,000 calls with an unawaited `then` callback, which took 3.4 s; 2,000 took 12 s. The search for pending work ran at each event, and ended early only at an async function.
It now remembers the newest operation that a callback follows, and is skipped while that holds (`TestPendingWorkNeedsNoSearchWhileTheNewestOperationLasts`). If no callback follows the newest operation, each event still searches.
