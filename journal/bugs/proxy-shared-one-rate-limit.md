# Behind a proxy, one anonymous client used up the limits of all

**Found by** a test of what the manual admitted. Three addresses each made one call through the documented nginx, under a limit of one call a minute. Two got `rate_limited`.

**Cause.** An anonymous caller was the address of the socket's peer.

**Fix.** `--trusted-proxies` lists the proxies whose `X-Forwarded-For` counts. The caller is the last address in that header that is no such proxy. The documented configurations set the header.
No proxy is trusted by default, not even on loopback: an nginx with only `proxy_pass` forwards the header that a client has written, which could then escape every limit.

**Tests.** `TestClientsOfATrustedProxyHaveTheirOwnLimits`, `TestClientIsTheNearestSenderThatIsNoTrustedProxy`.
