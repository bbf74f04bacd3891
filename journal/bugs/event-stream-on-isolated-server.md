# A server that was cut off from storage kept its event streams

**Found by** an independent check of recorded client histories.

**Cause.** Streams ended only on a server with outdated functions. An `EventSource` never leaves a stream that stays open.

**Fix.** They also end on an isolated server, at their next heartbeat. A new one is [refused](isolated-server-holds-http-callers.md).

**Cost.** None.

**Test.** `TestIsolatedServerEndsItsEventStreams`.
