# A result that was too large for a moment ended its subscription

**Found by** an independent test of the fixes to the gateway.

**Cause.** [The fix for results that never fit](oversized-reply-reconnects-forever.md) made the error final.

**Fix.** It is an unlabeled error, like any exceeded limit of a run. The result stays charged while the scheduler keeps it.

**Cost.** One pointer for each subscription.

**Test.** `TestResultThatCanNeverFitGetsAnError`.
