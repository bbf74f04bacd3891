# `HEAD /v1/subscribe` leaked a subscription

**Found by** an independent test of the gateway.

**Cause.** net/http discards the body of a HEAD response, so no write failed, and the handler never returned.

**Fix.** It gets 405.

**Cost.** None.

**Test.** `TestHeadOpensNoEventStream`.
