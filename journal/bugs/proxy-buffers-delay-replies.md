# Behind a proxy, replies do not overtake and slow readers skip nothing (open)

**Found by** an independent test of the clients on mobile links.

**How it shows.** At 1 Mbit/s, a mutation beside a result of 1 MB takes 1.1 s without a proxy, and up to 7.2 s through the documented ones. Beside a result of 40 kB
that changes every 150 ms it takes 9 to 19 s.

**Cause.** The only backpressure is `TCP_NOTSENT_LOWAT` on the server's own socket. A proxy's two sockets accept over a megabyte, which then precedes every reply.

**Why it is open.** The fix is a bound on unacknowledged bytes from end to end, such as pings between parts whose pongs the server counts. A fixed bound would limit the
throughput of fast links with a long round trip, so it needs a window that adapts. That has not been tried.

**Test.** `TestKnownIssueProxyBuffersHideASlowReader`, which is expected to fail.
