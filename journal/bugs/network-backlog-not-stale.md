# Results that waited in a proxy or a router counted as current

**Found by** following an independent test of the clients, in which updates waited for 9 s on a slow link with no stale mark.

**Cause.** Both clients measured only the time since the last message. Messages that leave a full buffer arrive steadily, however old they are, and the server cannot see that buffer.

**Fix.** The clients ping after each 4 KiB, at most every 400 ms. The answer waits in the same buffer. From 1.05 s without it, results are stale until a ping is answered in time.

**Rejected.** A ping in every interval would cost each busy socket a read and a write, although its few bytes make no backlog.

**Cost.** Up to 2.5 pings a second on a socket that receives 10 kB/s or more. A ping behind a long upload marks results stale too.

**Tests.** `TestResultsAreStaleWhileTheyWaitInABufferOfTheNetwork`; silence.test.ts, "results are stale while messages arrive steadily but a ping waits behind them"; watchdog.test.ts, "a backlog is reported only if a ping is not answered in time".
