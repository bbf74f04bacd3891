# The clients of a silent server got their next result after more than 2 s

**Found by** a review of the exceptions to the 2 s bound. `pause-server` also took up to 2.05 s until clients had left, in 2 of 7 runs on loaded cores.

**Cause.** Detection took 1.45 s of the 2 s, and a zone of four silent servers 1 s more.

**Fix.** The default heartbeat interval is 0.8 s instead of 1.2 s, and a probe tries further servers twice as soon. A client leaves after 1.05 s, or 1.55 s for that zone.
It still waits 3.25 s if no server answers, so a stall of the whole cluster disconnects no more clients than before.

**Result.** `chaos --scale 0.01 --faults pause-server` on 4 cores of a shared machine, two runs each:

| | Worst push delay | Resume, p99 |
|---|---|---|
| Before | 1.83, 1.59 s | 2.03, 1.95 s |
| After | 1.13, 1.07 s | 1.39, 1.33 s |

**Cost.** An idle socket gets half as many heartbeats again, which costs server CPU and phone batteries; silent-servers.md estimates 63 us per commit for 0.7 s against 1.4 s. A server whose handshake
takes over 250 ms causes further handshakes.

**Open.** A client with a round trip above 135 ms (50 ms [at the time](../shared-links.md)) misses the bound: `TestKnownIssueResumeOnASlowPathTakesOverTwoSeconds`. On such a path a lost packet looks like a silent server
for longer than the bound leaves, and clients that left at once reconnected 1.86 times an hour against a limit of 0.5 (slow-paths.md).

**Tests.** `TestClientResumesWithinThePushDeadlineAfterSilentServers`; watchdog.test.ts.
