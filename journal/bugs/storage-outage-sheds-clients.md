# Clients avoided a healthy server for a minute after an outage of storage

**Found by** the demo's browser test: after storage had lost its majority, no page connected to one server for a minute.

**Cause.** A server that reaches no majority of the oracle's voters adds 1 s to its delay. Servers detected the same outage up to about 100 ms apart.
The first compared its 1.3 s with another's 0.3 s, asked its clients to move, and set `avoid` for a minute.

**Fix.** The minute is for delays that depend on load. A server that sheds in a minority is avoided only until it reaches a majority, and then discards its probes.

**Result.** With three servers, and two of three storage nodes paused for 0.5 to 8 s, a server was avoided after 4 of 4 outages before the fix, and after 0 of 21 with it.

**Failed attempt.** Shedding only 200 ms after the detection also prevented every needless move. But `chaos --scale 0.01 --faults isolate-zone` on 4 cores of a busy machine
then had a push of 2.17 s in one of six runs. Three runs without the wait took up to 1.90 s, so the bound of 2 s has no room for it.

**Open.** In 4 of the 21 outages, clients were asked to move and found a target that still qualified: `TestKnownIssueServerThatFirstDetectsAStorageOutageMovesClients`.

**The end of an outage** had the same flaw, found by reading. A server whose feed or regions resumed later than another's was no longer in a minority, shed clients, and
was avoided for a minute. The exception now lasts until its delay is below 500 ms (`TestServerThatRecoversLastFromAStorageOutageIsNotAvoidedAfterIt`).

**Cost.** A server whose link to storage fails repeatedly gets clients again between the failures.

**Tests.** `TestServerThatFirstDetectsAStorageOutageIsNotAvoidedAfterIt`, and the tests of demo.test.ts that follow the outage.

**Since fixed.** [Server leases](../server-leases.md) replaced the mechanisms and tests above: `TestServersThatDetectAnOutageOfAllStorageAtDifferentTimesAreNoTargetsForEachOther`.
