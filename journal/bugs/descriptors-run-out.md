# A server at its limit of open files answered nobody

- **Found by:** `chaos --scale 0.1` with zone faults, on a machine that allows 20,000 open files. failover-runs.md has the runs.
- **Symptom:** A surviving server logged `duplicate the socket: too many open files` and errors of `Accept`. Handshakes and `/metrics` got no answer.
- **Cause:** The only bound was 1,000,000 connections. The kernel completes a TCP handshake although `accept` fails, so a client waited its full 3 s.
  The server could not have opened a new connection to storage either.
- **Fix:** The listener counts its sockets against `RLIMIT_NOFILE`. Within 1,024 of it, WebSockets and event streams get `overloaded`, and other requests
  do not keep their socket. The last 512 descriptors go to no client.
- **Rejected:** Only lowering the quota of connections. Handshakes in progress and idle HTTP connections would still take every descriptor.
- **Cost:** Up to 1,024 fewer clients per server.
- **Tests:** `TestServerRefusesSubscribersBeforeItsDescriptorsRunOut`, `TestListenerAcceptsOnlyWithAFreeDescriptor`.
