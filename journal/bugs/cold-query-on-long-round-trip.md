# A cold query never finished if storage was over 400 ms away

**Found by** reading the code, and shown in a unit test only.

**Cause.** The feed is polled, so every frontier stands still for a round trip. A read that outlasts 400 ms is abandoned if its frontier has stood still for 300 ms, and so was each repetition.

**Fix.** After one aborted run, a query is abandoned only at a key that is behind the rest of the feed, as a mutation is.

**Cost.** If the whole feed stops during such a run, the run waits up to 10 s for its read.

**Test.** `TestColdQueryCompletesWithRoundTripsAboveTheStallDelay`.
