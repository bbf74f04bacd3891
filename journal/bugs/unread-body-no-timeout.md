# A refused request with an incomplete body held its connection for ever

**Found by** an independent test of the gateway.

**Cause.** net/http reads the rest of a body before it answers, and only handlers that read the body set a deadline.

**Fix.** Every request with a body gets a read deadline before it is routed.

**Cost.** One more deadline for each such request.

**Test.** `TestRefusedRequestWithAnIncompleteBodyIsAnsweredAndClosed`.
