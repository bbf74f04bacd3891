# Behind a throttled link, the stale mark came after 2.1 to 3.1 s

- **Found by:** an independent test of the clients.
- **Cause:** The clients pinged once the delay may have reached 1.05 s, which one gap between messages could exceed by as much again. The ping then had a further 1.05 s.
  The bound also began at 0 instead of the handshake's round trip.
- **Fix:** They ping from a bound of 700 ms, and the ping's timeout ends when the bound would reach 1.9 s.
- **Failed attempts:** A shorter timeout alone leaves a ping 50 ms after a gap of one heartbeat interval, less than a mobile round trip. Shortening it also for a ping
  that follows an unanswered one marked a steady path of 900 ms as stale.
- **Cost:** A socket with frequent small updates pings every 0.7 s instead of every 1.05 s. An idle one pings constantly if its round trip exceeds 700 ms.
  A round trip above 400 ms can give a short stale mark after a long gap.
- **Tests:** `TestResultsBehindAThrottledLinkAreStaleWithinThePushDeadline`, `TestIrregularUpdatesOnAMobilePathAreNotStale`; the last two tests of watchdog.test.ts.
  Three older Go tests assumed that no ping follows a silence of 1 s after the hello. They now begin with a heartbeat, and have the same assertions.
