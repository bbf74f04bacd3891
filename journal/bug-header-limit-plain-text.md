# The header limit was reported in plain text

**Found by** an independent test of the gateway.

**Cause.** net/http answers by itself above `MaxHeaderBytes`, and has no hook for that. The WebSocket library does the same for an incomplete handshake.

**Fix.** The gateway checks its limit of 256 KiB itself, below the library's default of 1 MiB, and checks a handshake before the upgrade.

**Cost.** A connection may buffer 1 MiB of header instead of 256 KiB. Above that, the answer is still the library's.

**Open.** net/http writes that answer straight to the connection. Replacing it needs a wrapper above TLS, and net/http then no longer recognizes the `*tls.Conn`, from which it
sets `Request.TLS` and does the handshake. A higher `MaxHeaderBytes` only moves the limit, and lets each connection hold more: `TestKnownIssueHeaderAboveOneMebibyteGetsAPlainTextError`.

**Tests.** `TestHeaderLimitIsReportedAsJSON`, `TestIncompleteHandshakeIsReportedAsJSON`.
