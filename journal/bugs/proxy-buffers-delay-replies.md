# Behind a proxy, replies did not overtake and slow readers skipped nothing

**Found by** an independent test of the clients on mobile links.

**How it showed.** At 1 Mbit/s, a mutation beside a result of 1 MB takes 1.1 s without a proxy, and up to 7.2 s through the documented ones. Beside a result of 40 kB
that changes every 150 ms it takes 9 to 19 s.

**Cause.** The only backpressure is `TCP_NOTSENT_LOWAT` on the server's own socket. A proxy's two sockets accept over a megabyte, which then precedes every reply.

**Fix.** On a connection with `X-Forwarded-For`, a WebSocket ping follows each 32 KiB of output. Updates and downloads wait while a window of bytes has no pong; replies and heartbeats do not.
The window is the measured rate of delivery times two minimum round trips and 200 ms, and at least 96 KiB. Every WebSocket library answers pings, so clients of 7038974d gain too.

| Case | Rule |
|---|---|
| A pong waits behind the client's upload | 8 KiB of input without a pong open the window |
| A client answers no ping | The window opens after the write timeout of 20 s |
| No proxy | No window. The socket shows a slow reader, and a client whose process is late would only lose throughput |

**First attempt:** a minimum of 64 KiB, which is one batch. The link then idled for a round trip after each, and carried 84% of its rate in the model.

**Result.** The test that found it took 0.78 and 0.86 s behind HAProxy, and 0.66 and 0.94 s behind nginx.

**Cost.** A ping and a pong for each 32 KiB. After a pause the window starts at its minimum and triples in each round trip, so a large result on a fast, long path takes a few round trips more.
Event streams have no pings, and a proxy that sets no such header is not noticed.

**Tests.** `internal/server/gateway/flow_test.go`.
