# `advance` to a future timestamp was never answered

**Found by** an independent test of the gateway.

**Cause.** It asked for one fresh label, and nothing asked again if that was too low.

**Fix.** A label below the awaited one sets a timer for the difference.

**Cost.** A timer for each such subscription.

**Test.** `TestAdvanceWaitsForATimestampThatIsNotIssuedYet`.
