# The callbacks that ended a stale state started the next one

- **Found by:** an independent test of the fix in slow-callback-not-stale.md, which caused it.
- **Symptom:** With 1,000 subscriptions and callbacks of 2 ms, both clients alternated between stale and current for ever, in Go without any write. A query took 2.7 s. It now takes 4 ms.
- **Cause:** A recovery called every callback at once. Other lines waited behind those, which counts as a backlog.
- **Fix:** Both clients recover in batches of about 100 ms of callbacks, and read in between. Go sizes its batches of `advance` lines by each subscription's last `Stale` and `Unchanged` callbacks.
  One such callback cannot be divided, so the one that ends a stale state counts for at most 400 ms.
- **Rejected:** Not counting the time of a recovery. Updates would wait for all its callbacks, and then count as current.
- **Cost:** In Go, a recovery with over 100 ms of callbacks takes twice their time, and each callback reads the clock. In TypeScript a recovery pauses for 20 ms after each batch.
- **Tests:** `TestCallbacksThatEndAStaleStateDoNotStartAnother`; silence.test.ts, "the listeners that end a stale state".
- **Later:** busy-go-client-loops-stale.md, update-behind-stale-callback.md and deferred-listeners-loop-stale.md describe what this fix missed.
