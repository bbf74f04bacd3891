# The clients of an isolated zone moved late, beside the backlog of the outage

**Found by** `chaos --scale 0.1 --faults isolate-zone`, whose mutation outage rose from 1.3-1.7 s to 7.8-8.9 s with server leases. See ../failover-runs.md.

**Cause.** Leases removed the rule that a server which reaches no majority of the oracle's voters is late at once. The age of the feed was meant to replace it.
But the oracle's leader is in the isolated zone, and keeps that zone's feed current for 0.4 s. A log of each plan showed the first `move` 0.9 s after the fault, and all clients asked at 1.4 s.
The other zones had recovered at 0.6 s, so the dials competed with the backlog and with the resumes of the first clients. At scale 0.06 a dial took 550 ms, and
clients started further ones: 19,100 dials for 10,200 clients. A pending mutation is sent again only on the next connection.

**Wrong guess.** That the targets were too busy to qualify. At scales 0.04 and 0.06 their delay stayed within the bound while clients moved.

**Fix.** A server in a minority adds three times the duration of that state to its delay, up to 1 s. All clients are now asked by 0.7 s, and the same run needs 15,800 dials.
The former rule, a step to 10 s, was not restored, since it moved clients at the start of an outage of all storage (storage-outage-sheds-clients.md).

**Result.** `chaos --preload 1 --subscription-servers 4 --regions grown --sample 0.125 --warmup 2s --faults isolate-zone`, on 16 cores that other work shared.
A cell has the mutation outage and the worst push of each run, in seconds. The first run of each cell had logs of plans and dials.

| Scale | Before | After |
|---|---|---|
| 0.06 | 3.06, 3.74; 5.34, 7.47; 3.73, 4.95 | 1.80, 2.59; 2.01, 2.64; **63.86, 62.20** |
| 0.1 | 13.02, 12.77; **37.48, 34.49** | 4.54, 6.84; **43.39, 39.51** |

**Open** at the time. dials-outrun-handshakes.md and ../stable-moves.md have two causes of such collapses, and stalled-client-skips-stale.md that of the missing notice.
- The three runs in bold collapsed, with and without the fix, and were not traced. The load average of the 32-core machine was 89 to 184 after them, and the generator lagged by 3.4 to 6.3 s.
  The run of 63.86 s had a delivery p99 under 90 ms in the seconds before the fault, so other work may not be the whole cause. Its clients reconnected twice as often as in the other runs.
  Every violation was a late update. In the run of 43.39 s, one update was over 4 s late with no notice of staleness.
- Pushes still miss 2 s, and at scale 0.1 on these cores the outage misses 3 s. In the run of 4.54 s the last client left after 3.4 s, and resumes waited up to 4 s. No run had 32 cores.
- In the run of 13 s, all clients had left after 5.4 s, and 11,606 mutations were refused. That part was not traced.
- With 4 servers, a third of the clients first dial the zone's other server, which the frozen view still lists.

**Cost.** Servers that detect an outage of all storage over 100 ms apart, or the end of one that lasted under 1 s, may move some clients.

**Tests.** `TestServerOfAnIsolatedZoneMovesAllClientsBeforeItsFeedIsLate`, `TestServersThatDetectAnOutageOfAllStorageAtDifferentTimesAreNoTargetsForEachOther`,
`TestServerInAMinorityIsLateAlthoughItsFeedIsCurrent`.
