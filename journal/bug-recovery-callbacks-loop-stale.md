# The callbacks that ended a stale state started the next one

- **Found by:** an independent test of the fix in bug-slow-callback-not-stale.md, which caused it.
- **Symptom:** With 1,000 subscriptions and callbacks of 2 ms, both clients alternated between stale and current for ever, in Go without any write. A query took 2.7 s. It now takes 4 ms.
- **Cause:** A recovery called every callback at once. Other lines waited behind those, which counts as a backlog.
- **Fix:** Both clients recover in batches of about 100 ms of callbacks, and read in between. Go sizes its batches of `advance` lines by each subscription's last `Stale` and `Unchanged` callbacks.
  One such callback cannot be divided, so the one that ends a stale state counts for at most 400 ms.
- **Rejected:** Not counting the time of a recovery. Updates would wait for all its callbacks, and then count as current.
- **Cost:** In Go, a recovery with over 100 ms of callbacks takes twice their time, and each callback reads the clock. An update that waits behind one `Unchanged` callback
  of a recovery is not marked for the time beyond 400 ms. In TypeScript a recovery pauses for 20 ms after each batch.
- **Tests:** `TestCallbacksThatEndAStaleStateDoNotStartAnother`; silence.test.ts, "the listeners that end a stale state".

## Still open: listeners that defer their work to microtasks

- **Found by:** an independent test of the fix above.
- **Symptom:** In Node.js, 1,000 listeners each queued a microtask of 2.5 ms, with one write a second. From 15 to 25 s after one stall there were 4,002 calls instead of 10, of which 2,002 were stale, and pushes were 3.4 s old. React in Chromium recovered in 3 of 3 runs.
- **Cause:** `#notifyNextBatch` in registry.ts times only the synchronous calls, so all views fit in one batch. Their microtasks then count as a backlog in `checkDelay`.
- **Attempt:** The batches above are the only one. Bounding a batch by a count, adapted to the time until the next task, has not been tried.
- **Test:** silence.test.ts, the expected failure "listeners that defer their work to microtasks".
