# Feedback loops

In each of these, delay created work, which created delay. [measurements.md](measurements.md) has the goodput of the whole, in three runs. A row here has its
own measurement, or says that it has none.

| Loop | Measured | What removed it | After |
|---|---|---|---|
| Held keys and prepare notices cost more per frame the more there were | `findHolder` was 20% of a server in overload | Neither exists in the [intent feed](intent-feed.md). A pending value is a bit in a filter | Frontier lookups are 1.3% of a saturated server |
| Recovery fired on transactions that were merely slow | Seen in profiles only | It waits four times the usual delay of a resolve, up to 450 ms | 230 recoveries in a million commits at scale 1 |
| A mutation was refused after it had run, and retried at once | 400,000 refusals in 15 s, and a median of 3 to 8 s | It waits for [admission](run-queue.md) before it runs | Goodput at five times the capacity is 98 to 140% of it |
| Refused subscriptions retried without ever being admitted | 681,000 retries in 20 s | They wait in the mutations' queue | Not counted again |
| Permits of admission expired while storage was slow | A queue of 11 s, in virtual time | Expiry follows the mean duration | Bounded, by a test |
| Busy links were declared down | 4,349 times in a run without a fault | Heartbeats are answered where they arrive, and no region can delay that | Not counted again on one machine. A bulk load at scale 1 still took links down |
| Repeated requests for values kept a slow link full | 4.5 answers per request, in the simulation | None is repeated while earlier answers still arrive | `congested-feed` passes |
| A read that the client repeated ran once per copy | By a test | The copies share a run | |
| One region of request records saturated | Goodput of 18,700 at 26,000 offered | It [splits within a second](request-records.md) | 26,000 and 34,000 carried |
| Fetched spans were indexed again at each update | 100 s of lag, 18 GB | [A bound of 512](fleet.md) | Loading took 12 to 39 s instead of 85 |
| Late locks moved clients, which made the receivers late | Servers differed by 2.5 times | [A shared delay must last 3 s](fleet.md) | 1.3 times, apart from one server that shed all |
| Servers traded clients between stalls | 2,303 moves in 30 s | [They report recurring stalls](slow-servers.md) | 0 and 9 |
| Clients left a server on a slow path | 1.86 reconnects per client and hour | [Timeouts follow the path](slow-paths.md) | 0 |
| Stalled mutations each held a VM | 1.74 GB after 40 s without a majority | [They wait outside their function](chaos.md) | 0.81 GB |
| Heartbeats waited behind a herd's pushes, so clients pinged, probed and left | Up to 1,381 reconnects in a minute of overload | They have a flow of their own | Not shown. At scale 0.04 on 3 cores, alternately: 0 and 20 reconnects before, 0 and 0 after. One of six later runs still had 1,022 |

## Suspected

Spreading 8,000 new regions from one store of 60 paused for minutes in some runs, while one store's leaderships all moved to another. Balance moves nothing off a copyset with a
store that is shedding, and a store sheds when it is slow, which those 8,000 regions may make it. Three attempts to reproduce that took 24 s each, and no store shed.

In virtual time, 2,000 new regions spread over 24 stores within 5 s. With one sync of 400 ms on their store every 15 s, none of 1,000 moved until 20 s after the last, which is the
penalty of a slow disk plus the planner's recovery delay. So that cause suffices for such a pause. It was kept: copies would add to the load of a store that is slow already.
