# One dead HTTP/2 connection failed every request to its host

**Found by** an independent test of actions. The path of an established connection dropped its packets, while new connections worked. For the 100 s of the test no `fetch` succeeded, and no
token of a rotated key was verified.

**Cause.** A timeout ends only a stream, and the transports of actions and of the identity provider sent no pings, so the connection stayed in the pool.

**Fix.** Both send a ping after 15 s of silence, and close the connection if it has no answer after 10 s.

**Test.** `TestSilentHTTP2ConnectionIsReplaced`.
