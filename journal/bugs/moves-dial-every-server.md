# After a zone's isolation, each moving client dialed every server

**Found by** `chaos --preload 1 --scale 0.1 --sample 0.125 --subscription-servers 12 --faults isolate-zone`, which failed in every run, with pushes of 4 to 16 s.
The machine is that of failover-runs.md. Its 32 cores are about 70% busy before the fault.

**Cause.** Two defects, which a log of every move showed.

- A move dialed a second server after 250 ms, and another every 125 ms. When 11,000 clients moved at once, handshakes took longer than that, so each client dialed up to 11
  servers, which made the handshakes slower still. Their median rose to 2 to 4 s.
- A server in a minority added 1 s to its delay, and its clients accepted only half of the sum. The other servers, busy with resumes, reported 0.6 to 1.2 s. In the
  two seconds after the first half second, most moves were refused and repeated.

**Fix.** In both clients a move hedges like a new connection: after 1 s, and then every 500 ms. The Go client also cancels the dials that have lost, as the TypeScript client does.
A server in a minority reports the highest delay, so every other server qualifies.

| Variant | Worst push of three runs, in seconds | Wait for the host |
|---|---|---|
| Before | 15.9, 11.1, 6.8 | 191, 117, 44 |
| The highest delay alone | 12.2, 6.0, 5.0 | 79, 31, 2 |
| With it, at most two dials at a time | 5.4, 2.1, 2.7 | 116, 153, 150 |
| With it, one dial at a time | 2.27, 1.81, 1.64 | 29, 26, 3 |
| With it, a hedge after 1 s (chosen) | 2.42, 1.99, 1.57 | 76, 168, 44 |

One dial at a time would wait 3 s for a silent server. The chosen variant met the bounds of the outage and of resumes in all three runs, and missed the 2 s once.

**Failed attempts.**

- The first guess was the allowance for slow paths, since a slow handshake raises it. Without that measurement pushes took 17.3 and 9.4 s, and with a bound on it 9.5 and 8.8 s.
- A profile showed no single cost. The benchmark's packet filter had a rule for each link, and took 2 to 3% of the CPU. It now uses one set, and pushes still took 4.2 to 5.3 s.
- The first form of the second fix set the local delay to the highest `Duration`, and adding the pool's delay overflowed it. Twelve runs measured that.

**Cost.** A move whose next server is silent takes 1 s instead of 250 ms, with the results marked stale. `TestMovePassesAServerThatIsSilentOrRefuses` and one case of `TestFailoverPrefersARecoveredServerOfHigherRank` now allow that.
An independent test of the fix isolated a zone while two other servers were paused: pushes took 2.1 to 2.7 s, against 1.0 to 1.2 s before. The fix stays, since the old
bug needed one fault and was longer. `TestKnownIssueMovePastSilentServersMissesThePushDeadline` shows the new one.

**Open.** The probe after a silence must pass a silent zone within the 2 s, so it keeps the short delays, and can multiply the load in the same way.
With mock timers and 11 other servers, a TypeScript client dialed 7 during a handshake of 0.9 s, and all during one of 1.6 s. The Go client has the same delays. The effect on real servers was not measured.
A busy server cannot be told from a silent one until it answers, so fewer dials would bring back two-silent-servers.md.
silence.test.ts has the expected failure "the probe after a silence dials many busy servers".

**Tests.** `TestMoveDialsOneOfManyBusyServers`, `TestServerInAMinorityPrefersABusyServer`; move.test.ts, "a move gives a server a second before it dials another".

**Later.** [Server leases](../server-leases.md) fixed the late move (`TestMovePassesTwoSilentServersWithinASecond`). The dials after a silence stay open, with steps of 190 ms. [A client cannot avoid them](../shared-links.md#lossy-links) and still pass a silent zone in time.
