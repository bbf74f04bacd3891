# Behind a proxy, replies did not overtake and slow readers skipped nothing

**Found by** an independent test of the clients on mobile links.

**How it showed.** At 1 Mbit/s, a mutation beside a result of 1 MB takes 1.1 s without a proxy, and up to 7.2 s through the documented ones. Beside a result of 40 kB
that changes every 150 ms it takes 9 to 19 s.

**Cause.** The only backpressure is `TCP_NOTSENT_LOWAT` on the server's own socket. A proxy's two sockets accept over a megabyte, which then precedes every reply.

**Fix.** On a connection with `X-Forwarded-For`, a WebSocket ping follows each 32 KiB of output. Updates and downloads wait while a window of bytes has no pong; replies and heartbeats do not.
The window is the measured rate of delivery times two minimum round trips and 200 ms, and at least 96 KiB and 250 kB for each second of the round trip. Every WebSocket library answers pings, so clients of 7038974d gain too.

| Case | Rule |
|---|---|
| A pong waits behind the client's upload | 8 KiB of input without a pong open the window |
| A client answers no ping | The window opens after the write timeout of 20 s |
| No proxy | No window. The socket shows a slow reader, and a client whose process is late would only lose throughput |

**First attempt:** a minimum of 64 KiB, which is one batch. The link then idled for a round trip after each, and carried 84% of its rate in the model.

**Second attempt:** each pong set the window, from a rate that included the idle time before a push. Every push then started at 96 KiB, and an independent test showed that it missed 2 s on a fast, long path.
The rate now omits idle time, and only a pong that is later than two round trips and 200 ms shrinks the window. Shrinking only a full window was rejected: a link that becomes slow would first queue all of its old window.

**Third attempt:** those two changes alone. The measured rate trails TCP's slow start, which cost a connection's first large push a round trip. So the minimum grows with the round trip.

| Seconds for the first push; for the worst of the third to eighth. nginx, 100 Mbit/s, busy cores | 7038974d | Second attempt | Third | Final |
|---|---|---|---|---|
| 1 MB, round trip of 300 ms | 2.0; 0.6 | | 2.2; 0.4 | 2.0; 0.5 |
| 1.9 MB, 400 ms | 3.0; 0.5 | 3.3; 1.6 | 3.4; 0.5 | 2.9; 0.5 |
| 1.9 MB, 600 ms | 4.4; 0.7 | 5.2; 2.9 | 5.2; 0.8 | 4.5; 0.8 |
| 200 kB, 1 s | 3.9; 1.2 | 4.4; 2.8 | 4.4; 1.0 | 4.1; 1.95 |

Each is the worst of up to four runs. The 1.95 s were the fourth push, which was slow in both runs. It is below the minimum window, so BBR's probe of the round trip is the suspect.

**Result.** The test that found the bug took 0.9 to 2.5 s in two runs on busy cores, against 0.85 to 1.0 s in one run of the third attempt.

**Cost.** A ping and a pong for each 32 KiB. A push of over twice the size of all earlier ones may take a round trip more. A link that becomes slow queues up to its old window once.
Event streams have no pings, and a proxy that sets no such header is not noticed.

**Tests.** `internal/server/gateway/flow_test.go`.
