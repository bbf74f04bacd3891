# Decode errors in a storm of resets came from the test's link

**Found by** an independent test of reconnects. Go clients reported "decode response: invalid character", with a frame header inside a line.

**Suspicion.** That test's link dropped half of a read before it closed a socket, and so broke the byte stream, which TCP never does.

**Check.** 300 Go clients, a third of them with compression, subscribed to values of up to 300 kB and sent mutations. A proxy between them and a gateway with an in-memory store
cut one read in 25 in the middle, and closed both sockets, half of them with a reset.

| After the cut, the proxy | Result |
|---|---|
| Forwards nothing more | No decode error in two runs of 40 s, with 16,804 cuts and 224,153 updates |
| Forwards later reads for 20 ms | "decode response: invalid character '\x00' in string literal" |

**Conclusion.** The error needs a gap in the stream. The client then reports a protocol violation, and nothing was changed.
