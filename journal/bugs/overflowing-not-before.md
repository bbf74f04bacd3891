# A token with an `nbf` of 1e19 was accepted

**Found by** a reading of the gateway.

**Cause.** The JWT library converts the claim to a time, which overflows to one in the past. An `exp` that overflows is refused as expired.

**Fix.** The server also compares the claim as a number.

**Test.** `TestInvalidTokensAreRefused`.
