# After a rolling restart, nginx refused WebSockets for minutes

- **Found:** An independent test restarted two servers in turn behind the documented nginx, with 20 clients. The slowest mutation took 110 and 111 s after SIGKILL. After SIGTERM, two runs had not recovered after 90 s.
- **Cause:** With the default `max_fails=1`, one refused connection marks a server as down. nginx then admits one request in 10 s, and clears the mark when that request ends. A WebSocket does not end, so about two clients returned in 10 s.
  The tests of proxies had never restarted a server.
- **Fix:** `max_fails=0` in the documented configuration. The slowest mutation then took 0.12 to 0.15 s in four runs. In 40 faults with paused and unreachable servers, results were current again within 2 s of each.
- **Test:** proxies.test.ts restarts each server in turn, and opens four sockets while it is down.
