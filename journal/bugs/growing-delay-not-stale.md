# A delay that grew gradually left results current on a quiet socket

- **Found by:** an independent test of the clients.
- **Symptom:** With a delay that grew by 150 ms a second, both clients showed a commit 4 s late and no stale mark.
- **Cause:** They pinged only after 4 KiB, but another program can fill a shared queue.
- **Fix:** The clients keep a bound of the delay: the last round trip plus the gaps between messages, less one interval for each heartbeat.
  They ping when it reaches 1.05 s.
- **Rejected:** A ping by time alone, which would cost every idle socket a read.
- **Cost:** Up to about one ping a second on a socket with frequent small updates, and more on a slow path. An idle one pings only as jitter adds up.
- **Test:** `TestResultsAreStaleOnceTheDelayOfAQuietSocketHasGrown`; watchdog.test.ts, "a socket with only".
