# HAProxy held a request to a lost machine for 3 minutes

- **Found:** An independent test of the proxies. With the documented configuration, 2 of 588 HTTP queries were still unanswered 18 s after one server's packets began to be dropped.
- **Cause:** Health checks only steer new requests. One on an open connection ended with `timeout server`, which must outlast an import's wait for storage.
- **Fix:** The configuration has `tcp-ut 5s` for a request that is unacknowledged, and keepalive probes for one that has arrived. The same run then ended 3 such queries with an error within 5.5 s.
  HAProxy 2.6 ignores `tcp-ut` in `default-server`, so each server has it.
- **Rejected:** `on-marked-down shutdown-sessions` would close every WebSocket in a short stall of storage, which fails the checks of all servers. A shorter timeout ends long actions.
- **Cost:** Linux also applies that timeout to a closed receive window. So an admin request that exceeds the socket buffers, and waits over 5 s for the server's memory, gets 502, which an import retries up to 10 times.
- **Test:** `TestDocumentedHAProxyEndsARequestToALostMachine`.
