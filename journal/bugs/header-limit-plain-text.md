# The header limit was reported in plain text

**Found by** an independent test of the gateway.

**Cause.** net/http answers by itself above `MaxHeaderBytes`, and has no hook for that. The WebSocket library does the same for an incomplete handshake.

**Fix.** The gateway checks its limit of 256 KiB itself, below the library's default of 1 MiB, and checks a handshake before the upgrade.

That left headers above 1 MiB. A wrapper above TLS could replace the library's answer, but net/http would no longer recognize the `*tls.Conn`, for which it does the handshake.

**Second fix.** The socket below TLS counts the bytes that it reads while a header is awaited, and ends the input at 512 KiB. net/http calls `ConnState` with the TLS connection after
that failed read and before its own answer, so the gateway writes the JSON error there and closes.

**Cost.** A connection may buffer 512 KiB of header instead of 256 KiB. After a refusal it discards input for up to 1 s.

**Tests.** `TestHeaderLimitIsReportedAsJSON`, `TestHeaderAboveTheLimitOfTheLibraryIsReportedAsJSON`, `TestIncompleteHandshakeIsReportedAsJSON`.
