# A heap that no longer fits was retried without end

- **Found:** An independent test of the [memory guard](../memory-guard.md), which caused it. No release had it. A server with `--memory 1GiB` held 408 MiB, and a subscription and a job allocated in an endless loop.
  Over 30 s the subscription was only `stale`, the job had no failure, and 52 of 81 calls of another query with a heap of 20 MiB got `overloaded`.
- **Cause:** The process refused the heap before it reached the 512 MiB of one run, so the run ended as `overloaded`. The server retries that at once for a subscription or a job, and each retry filled the process again.
- **Fix:** A run is *oversized* if the process refuses it after the wait in which the other runs end, while it holds at least 64 MiB and most of its budget's large heaps. Its `overloaded` then carries a `BackgroundFailure`
  of `limit_exceeded`. A subscription reports that and backs off, and a job counts it as a failure. It is not cached as a result, so both recover when memory is free.
- **After:** In the same 30 s the subscription got `limit_exceeded`, the job had 3 failures, and 32 of 92 calls of the other query got `overloaded`; 7038974d refused none.
  Each retry still fills the process and waits there for a second, and those 30 s have the shortest delays. A longer period was not measured.
- **Weighed, not built:** `limit_exceeded` for direct calls too. A client would then give up a mutation that fits a moment later. Its retries have a backoff already.
- **Cost:** A job with a heap above 64 MiB can use up its attempts while other work fills the process. With less than 64 MiB free, a refusal counts as overload and is retried at once.
- **Tests:** `TestOnlyTheDominantHeapIsOversized`, `TestOversizedRunIsReportedAndBacksOff` and `TestOversizedRunIsAFailureOfItsJob`.

## Each retry kept the process full

- **Cause:** The first refused run waits a second while the others end. An oversized run did so even without others, and the process refused every large heap meanwhile.
- **Fix:** A heap of at least 64 MiB has that wait only while another large heap exists, of a query, a mutation, an action or a load.
- **Result:** In two alternating runs of the same load on two cores, 28 of 85 and 30 of 87 other calls were refused before, and 0 of 89 and 1 of 90 after. The server's CPU time fell from 25 to 12 s.
- **Cost:** Such a run no longer waits for memory that Go code frees within that second. It still waits for the guard's two collections.
- **Test:** `TestOversizedHeapWaitsOnlyWhileAnotherLargeHeapExists`.

## A mutation blocked its client, and twenty subscriptions kept the process full

- **Found:** An independent test of these fixes, on a server with `--memory 1GiB` that held about 500 MiB.
- **Cause:** The clients retry `overloaded` without end, and send mutations in order. And a backoff of 10 s for each query does not bound twenty of them; those that were refused beside the recognized one even retried after 50 ms.
- **Fix:** A request gets `limit_exceeded` if it is oversized again 10 s or more after its first oversized run on that server. The oversized queries of one function share one backoff, also after a plain `overloaded`,
  until one of them has a result. A query whose read set has changed, or that has a new subscriber or a deploy, does not wait for the others.
- **Result:** On two cores, the mutation failed and the next one committed. Beside twenty subscriptions, a query with a heap of 8 MiB was refused in 9 of 55 calls in the first 20 s, and in 0 of 278 in the next 60 s. Before, it was 9 of 17 and then 9 of 19.
- **Correction,** after an independent test: A failed first run had no read set, and the same query could get every turn, so a repaired subscription kept its error. The reads of a failed run are now added to the index, and the oldest failure runs next.
- **Cost:** A mutation with a heap above 64 MiB fails if other work keeps the process full for 10 s. A query that only needs free memory, while N others of its function stay oversized, waits up to N times 20 s for its turn.
  A single call of a query still gets `overloaded` each time, and its caller decides when to stop.
- **Tests:** `TestOnlyARequestThatStaysOversizedGetsAFinalError`, `TestOversizedQueriesOfOneFunctionShareABackoff`, `TestOversizedQueriesTakeTurns` and `TestRepairedQueryDoesNotWaitForOtherOversizedQueries`.
