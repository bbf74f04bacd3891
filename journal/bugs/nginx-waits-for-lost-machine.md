# Behind the documented nginx, a lost machine cost half of all requests 60 s

- **Found:** An independent test that dropped all packets of one of two servers. Calls and event streams took 60 s.
- **Cause:** The configuration had no `proxy_connect_timeout`, and `max_fails=0` never takes a server out.
- **Fix:** A timeout of 500 ms. Calls then took at most 0.53 s, and event streams 3.3 s, which is the known issue of a plain `EventSource`.
- **Cost:** A lost SYN sends a request to the next server.
- **Test:** `proxies.test.ts`, "nginx skips a server whose machine answers no packet".
