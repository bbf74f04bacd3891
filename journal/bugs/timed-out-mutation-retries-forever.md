# A mutation that exceeded its time limit got `unavailable` on every retry

**Found by** an independent test of the fixes to the subscription server.

**Cause.** [A final error is confirmed](mutation-error-from-older-snapshot.md) by a second run if its reads have changed. Two runs of 5 s do not fit the request's 10 s, and each retry started with an old snapshot again.

**Fix.** After such a request, the function starts at a fresh stamp for a minute, so the retry needs one run.

**Rejected.** A deadline of its own for the second run, which breaks the limit of 10 s for an attempt.

**Cost.** The first attempt may still end with `unavailable`. For that minute, each call of the function waits for one more timestamp.

**Test.** `TestRetryGetsATimeoutThatCouldNotBeConfirmed`.
