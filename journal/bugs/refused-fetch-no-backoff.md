# A refused request for changes was repeated every 25 ms

**Found by** a review of the design.

**Cause.** Each refusal reset the request's delay, so an overloaded leader got 40 copies a second of every request that it refused.

**Fix.** The delay is a quarter of the time since the first refusal, from 25 to 250 ms. A new leader still gets the request at once.

**Cost.** A push can wait that delay after the leader accepts requests again.

**Test.** `TestRefusedFetchBacksOff`.
