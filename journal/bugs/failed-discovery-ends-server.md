# A server did not start while its identity provider was down

**Found by** a review of the server's start.

**Cause.** OpenID Connect discovery ran once, before the loop that retries the keys.

**Fix.** It is the first step of that loop. Until it succeeds the server is not ready, and tokens get `unavailable`.

**Cost.** A wrong issuer shows in the log and in `/readyz`, instead of ending the server.

**Test.** `TestDiscoveryIsRetriedWhileTheProviderIsDown`.
