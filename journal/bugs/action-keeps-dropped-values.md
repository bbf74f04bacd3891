# An action kept the body of every `fetch` until it ended

- **Found by** an independent test with loops that pass 600 MiB through one operation.
- **Symptom.** A paging loop failed with `limit_exceeded`, after its effects. So did one with `Promise.race` and a timer that it cleared. No release had these two.
- **Cause.** The [tracker of pending work](action-drops-unawaited-callback.md) kept each promise until it settled. The loser of a race may never settle, and refers to the winner's value; `fetch` makes such a race.
  Settled promises were released only when the tracker's list was full, so a burst of calls, even in an earlier run, let it keep thousands of values.
- **Fix.** The tracker drops a promise if its reference count shows that nothing can settle it, and it would not count as work. It also releases whenever the heap has grown by an eighth.
  Rejected, by argument: weak references lose the warning for code that can never resume, and dropping every loser changes which code runs, since a closure's resolve function can be replaced.
- **The same mistake in 7038974d.** A run kept each promise that was rejected before it had a handler, the JSON text of each value with a `Date`, and the error of each failed call of an action. All are freed now.
- **Limit.** An older rejection is freed only once all later ones are handled.
- **Tests.** `TestTrackedPromisesKeepNoValuesThatALoopHasDropped`, `TestPendingWorkOutlastsTheReleaseOfOtherPromises`, `TestConversionToJSONKeepsNoText` and `TestActionKeepsOnlyTheErrorsOfCallsThatItRefersTo`.
