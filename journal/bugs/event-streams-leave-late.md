# Event streams and pages left a failed server late

**Found by** independent tests of the clients and the documented proxies, with Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| An `EventSource` was 3 s late after its server stopped | Only a shed stream got `retry` | Each stream starts with a `retry` of 250 ms to 1 s |
| After a Go upgrade, a stream with a lease of 60 s stayed on the old server for 25 s | It checked the server's state only at its heartbeats | The liveness monitor ends the streams of a refusing or isolated server at each tick |
| An `EventSource` on a paused server had no event and no error in 45 s | It cannot see heartbeats, and the proxies waited 1 or 3 minutes | Both configurations end a stream without a lease after 2 s of silence. HAProxy repeats an unanswered one, since a 504 closes an `EventSource` permanently |
| Behind HAProxy, a page needed 21 s to replace a dead connection | Chromium dialed WebSockets within the dead HTTP/2 session | The configuration offers no WebSockets over HTTP/2 |
| With that timeout, a pause of all servers for 6 to 14 s closed every `EventSource` permanently, as an independent review found | The timeout also applies to a reconnect, and the last try ended with 504 | Both configurations answer an `EventSource` with 200 and no event instead |

**Cost.** While no server is reachable, an `EventSource` retries about five times as often. After a pause of its server it has no push for the proxy's 2 s and its
`retry`, which can exceed the bound of 2 s. A powered-off machine has the same effect: an independent test measured up to 2.9 s behind HAProxy.
A longer `--heartbeat-interval` needs a longer timeout in the proxy.

**Open.** That delay is a known issue, with an expected failure in `proxies.test.ts`. No fix was attempted. A plain `EventSource` has no timeout of its own.

**Tests.** `TestEventStreamStartsWithAShortRetryDelay`, `TestUnavailableServerEndsStreamsWithLongLeases`, and in `proxies.test.ts`
`ends only the silent event streams that have no lease` and `HAProxy offers no WebSockets over HTTP/2`.
