# The documented nginx ran an HTTP action twice

- **Found by** an independent test of proxies.
- **Symptom.** A server was killed during a `PUT` under `/http/`. The sender got the status 200, and the action had two effects.
- **Cause.** By default nginx sends a request to the next server after an error or a timeout, unless its method is `POST`, `PATCH` or `LOCK`.
- **Fix.** `/http/` has `proxy_next_upstream off`. That alone would fail the requests that reach a stopped server, so an error page passes a request on while
  `$upstream_bytes_sent` is 0.
- **Test.** "nginx sends an HTTP action to another server only if the first has received nothing".
