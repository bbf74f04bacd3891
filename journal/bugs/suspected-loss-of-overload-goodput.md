# Go's goodput in overload seemed to have fallen

**Found by** [alternating runs](../overload.md#after-the-measured-base-and-the-memory-guard) of `fde08328` and `a63303d8`: it was 2 to 18% lower in five of six pairs.
Each run multiplied its own measured capacity, which ranged from 3,300 to 6,400, so the two builds were offered different loads.

**The drains are not the cause.** A build that logged each server's window four times a second had no drain in an overload of 20 s. The processors limit that benchmark, and late updates reset the time of a backlog that a drain needs.

**One real cost.** Since d7ef6058, each sample of an overloaded server listed all its connections to find the waiting ones. That took 0.8% of the servers' CPU at 2,550 sockets each, and grew with them. A sample now stops at the first, and took 0.3% at 1,700 sockets.
`TestSampleOfWaitingClientsDoesNotListAllConnections` covers the early stop. No other function's share of the merged profiles of eight pairs rose by more than 0.4 points.

| Equal load, after that fix | Goodput a second, `fde08328` | Later |
|---|---|---|
| Four alternating pairs at 5x on an idle machine | 6,204 | 6,081; lower in two pairs |
| 18 pairs at 3x and scale 0.02, both clusters at once on three cores of a busy machine | 2,861 | 2,724; lower in 13 pairs |

A pair of the second kind varies by about 10%, and four pairs of equal servers, with only the generator's build changed, differed by 4 to 35%. So the fall of up to 18% did not repeat where it can be measured, and one of 2 to 5% is not excluded. No run had a violation.
