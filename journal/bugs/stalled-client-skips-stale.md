# A stalled Go client skipped the `Stale` update before a late value

**Found by** `chaos --faults isolate-zone` on overloaded cores, and by a killed server on separate machines: updates were over 4 s late "with no notice of staleness".

**Question.** Had a client shown a result as fresh beyond its lease? The checker could not tell, since it saw only callbacks, and those of a starved generator are late too.

**Method.** The generator now polls `GetLastUpdate` every 200 ms, and reads its clock before each poll. A result that was fresh over 2 s after the acknowledgment of a commit
which changes it is a violation, under any fault. A stall of the generator can only hide such a case, never make one.

Three runs of `chaos --scale 0.04 --subscription-servers 4 --faults isolate-zone` had the system on 3 busy cores and the generator on 1, where it lagged by up to 19 s.
They had 95,000 late updates, 4 of them without a notice, and **no outdated result was fresh.** In each of the 4, the value had never been seen fresh.

**Cause.** That value arrived after its lease had lapsed. Its `Stale` update was due, but the process did not run for seconds. The next value then arrived before the callbacks ran, and took that turn:
the front of the queue was exempt from a `Stale` update, since its value was about to follow. `IsStale` was true throughout.

**Fix.** A value that has expired is always reported as `Stale` before its successor. The run on separate machines was not repeated; its generators lagged by seconds too.

**Tests.** `TestUpdateThatWaitsBeyondTheLeaseFollowsAStaleUpdate`, and "outdated result that is fresh during a fault" in the checker.
