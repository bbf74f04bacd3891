# A Go call outlived its context, and an action ran after Pause

**Found by** an independent test of the clients on mobile links.

**How it showed.** A callback sent to an unbuffered channel whose consumer called `Mutate`. The call returned neither at its timeout nor after `Close`.
Separately, `RunAction` directly after `Pause` ran the action.

**Cause.** A reply unregistered its request, and then waited in the callback queue, where nothing watched its context. And a closed connection
counted as the current one until its reader had noticed the closed socket.

**Fix.** The reply of `Query`, `Mutate` and `MutateWithRequestID` goes directly to the caller. Requests, actions and `IsStale` treat a closed connection as absent.

**Cost.** A blocking call may return before the callbacks of earlier updates have run. `WaitForTimestamp` waits for those.

**Tests.** `TestBlockingCallDoesNotWaitForCallbacks`, `TestCallsDirectlyAfterPauseWait`.
