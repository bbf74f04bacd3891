# Updates behind a slow `Stale` or `Unchanged` callback counted as current

- **Found by:** the developer of recovery-callbacks-loop-stale.md, as a cost of that fix, for `Unchanged`. The case of `Stale` was found by reading the code for this fix.
- **Symptom:** With a mock server and three such callbacks of 3 s, the Go client passed updates that were 9 s old to another subscription, without `Stale`.
  Against `readset dev`, behind one callback of 4 s, the oldest unmarked update was 3.9 s old for `Unchanged` and 3.4 s for `Stale`. It is now 14 ms old.
- **Cause:** The callback that ends a stale state counts for at most 400 ms, so that it cannot start the next. The time of the `Stale` callbacks was lost if a read followed them.
- **Fix:** `enterStaleState` counts its callbacks. After a callback whose time was limited, the client pings and withholds the updates that precede the answer.
  Only their subscriptions become stale, so a slow callback still cannot restart its own stale state.
- **Cost:** After such an `Unchanged` callback of 400 ms to 1.9 s, those stale marks can be needless.
- **Test:** `TestUpdatesBehindASlowStaleOrUnchangedCallbackAreStale`. Its first check sometimes missed a `Stale` that further callbacks followed at the same mock time, and now looks at the next callback.
